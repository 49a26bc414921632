"""Two members of a group lose their disks after the time of `audit --since`.

28 s earlier, TRIGGER=clock (default) sets the collector's clock back by 90 s, TRIGGER=site sets the clocks of their site
ahead by 90 s, and TRIGGER=outage stops the collector. CONTROL=1 does none of that. All clocks are right at the audit.
"""
import os, signal, subprocess, time
from clock_cluster import ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test

TRIGGER = None if IS_CONTROL else os.environ.get("TRIGGER", "clock")


def run_scenario(cluster):
    run = cluster.run_command
    cluster.start_aged_cluster(1, "--sites", 4)
    cluster.put_secrets(["before/%d" % index for index in range(20)])
    time.sleep(10)
    if TRIGGER == "clock":
        cluster.set_clock_offset(["collector-0"], -90)
    elif TRIGGER == "site":
        cluster.set_clock_offset(list_site_processes(1), 90)
    elif TRIGGER == "outage":
        run("dev", "kill", "collector")
    time.sleep(int(os.environ.get("DELAY_SECONDS", 25)))
    since = subprocess.getoutput("date -u +%FT%T.%3NZ")
    time.sleep(3)
    cluster.put_secrets(["after/%d" % index for index in range(20)])
    for member in (1, 2):
        os.kill(cluster.get_process_id("node-1-0-%d" % member), signal.SIGKILL)
    for member in (1, 2):
        run("dev", "replace", "node:1/0/%d" % member)
    time.sleep(10)
    cluster.set_clock_offset(["collector-0"] + list_site_processes(1), 0)
    if TRIGGER == "outage":
        run("dev", "restart", "collector")
    time.sleep(20)
    result = run("audit", "--since", since, must_succeed=False)
    print_log("\n".join(line for line in result.stdout.splitlines() if line.startswith(("lost log", "the findings", "all claims"))))
    print_log(next((line for line in result.stdout.splitlines() if "both lack" in line), ""))
    assert result.stdout.count("lost log") >= 2, result.stdout
    print("expected: NOT PROVED, because two members have lost their logs after %s; actual: exit code %d, %s"
          % (since, result.returncode, result.stdout.splitlines()[-1]))
    return int(result.returncode == 0)


run_test(run_scenario, ClockCluster)
