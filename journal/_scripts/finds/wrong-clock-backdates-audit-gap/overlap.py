"""Two members of site 1 and a node of site 2 lose their disks together: `secrecy` must have a gap.

From 100 s earlier, the clocks of site 1 are 90 s fast. CONTROL=1 shifts no clock. All clocks are right at the audit.
LOSS=client loses one member of site 1 and the log of a gateway instead.
"""
import os, shutil, signal, time
from clock_cluster import ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    run = cluster.run_command
    cluster.start_aged_cluster(1, "--sites", 4)
    cluster.put_secrets(["before/%d" % index for index in range(20)])
    time.sleep(10)
    cluster.set_clock_offset(list_site_processes(1), 0 if IS_CONTROL else 90)
    time.sleep(100)
    cluster.put_secrets(["after/%d" % index for index in range(20)], 2)
    is_client_lost = os.environ.get("LOSS") == "client"
    nodes = [(1, 1)] if is_client_lost else [(1, 1), (1, 2), (2, 1)]
    for name in ["node-%d-0-%d" % node for node in nodes] + ["gateway-2"] * is_client_lost:
        os.kill(cluster.get_process_id(name), signal.SIGKILL)
    for node in nodes:
        run("dev", "replace", "node:%d/0/%d" % node)
    if is_client_lost:
        run("audit", "declare", "--client", "gateway-2", "--lost")
    time.sleep(10)
    cluster.set_clock_offset(list_site_processes(1), 0)
    time.sleep(20)
    result = run("audit", must_succeed=False)
    print_log("\n".join(line for line in result.stdout.splitlines() if line.startswith("lost log")))
    verdict = next(line.split()[0] for line in result.stdout.splitlines() if line.split()[1:2] == ["secrecy"])
    print("expected: secrecy is gap; actual: %s, exit code %d, %s" % (verdict, result.returncode, result.stdout.splitlines()[-1]))
    return int(verdict != "gap")


run_test(run_scenario, ClockCluster)
