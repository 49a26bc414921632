"""A node's clock jumps a day ahead, and 4 s later that of the collector. Both are corrected after 10 s.

Two members of another site then lose their disks, and `audit --since` asks for a later period without any fault.
CONTROL=1 leaves the collector's clock right.
"""
import os, signal, subprocess, time
from clock_cluster import DAY_SECONDS, ClockCluster
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    run = cluster.run_command
    cluster.start_aged_cluster(1, "--sites", 4)
    cluster.put_secrets(["before/%d" % index for index in range(20)])
    time.sleep(5)
    cluster.set_clock_offset(["node-3-0-3"], DAY_SECONDS)
    time.sleep(4)
    cluster.set_clock_offset(["collector-0"], 0 if IS_CONTROL else DAY_SECONDS)
    time.sleep(10)
    cluster.set_clock_offset(["node-3-0-3", "collector-0"], 0)
    time.sleep(20)
    for member in (1, 2):
        os.kill(cluster.get_process_id("node-1-0-%d" % member), signal.SIGKILL)
    for member in (1, 2):
        run("dev", "replace", "node:1/0/%d" % member)
    time.sleep(30)
    since = subprocess.getoutput("date -u +%FT%T.%3NZ")
    time.sleep(25)
    result = run("audit", "--since", since, must_succeed=False)
    report = run("audit", "--since", since, "--json", must_succeed=False, is_quiet=True).stdout
    print_log(subprocess.run(["jq", "-c", "{until, affected_until}"], input=report, capture_output=True, text=True).stdout)
    assert result.stdout.count("lost log") >= 2, result.stdout
    print("expected: PROVED from %s, 30 s after the last fault; actual: exit code %d, %s" % (since, result.returncode, result.stdout.splitlines()[-1]))
    return int(result.returncode != 0)


run_test(run_scenario, ClockCluster)
