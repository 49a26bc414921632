"""The clocks of site 0 and of its collector are 90 s slow. Two members of site 1 lose their disks after the time of
`audit --since`. The other sites are then cut off, and the clocks are corrected before the partition ends.

CONTROL=1 omits the partition.
"""
import os, signal, subprocess, time
from clock_cluster import ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test

SLOW_PROCESSES = ["collector-0"] + list_site_processes(0)


def run_scenario(cluster):
    run = cluster.run_command
    cluster.start_aged_cluster(1, "--sites", 4)
    cluster.put_secrets(["before/%d" % index for index in range(20)])
    time.sleep(10)
    cluster.set_clock_offset(SLOW_PROCESSES, -90)
    time.sleep(25)
    since = subprocess.getoutput("date -u +%FT%T.%3NZ")
    time.sleep(3)
    cluster.put_secrets(["after/%d" % index for index in range(20)], 1)
    for member in (1, 2):
        os.kill(cluster.get_process_id("node-1-0-%d" % member), signal.SIGKILL)
    for member in (1, 2):
        run("dev", "replace", "node:1/0/%d" % member)
    time.sleep(15)
    if not IS_CONTROL:
        for site in (1, 2, 3):
            run("dev", "partition", "site:%d" % site)
    time.sleep(20)
    cluster.set_clock_offset(SLOW_PROCESSES, 0)
    run("dev", "heal")
    time.sleep(45)
    result = run("audit", "--since", since, must_succeed=False)
    print_log("\n".join(line for line in result.stdout.splitlines() if line.startswith(("lost log", "the findings"))))
    assert result.stdout.count("lost log") >= 2, result.stdout
    print("expected: NOT PROVED, because two members have lost their logs after %s; actual: exit code %d, %s"
          % (since, result.returncode, result.stdout.splitlines()[-1]))
    return int(result.returncode == 0)


run_test(run_scenario, ClockCluster)
