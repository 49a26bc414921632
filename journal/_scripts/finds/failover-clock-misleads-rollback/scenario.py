"""A bad deploy during a failover, through the gateway of a surviving site whose clock is 30 s slow."""
import datetime, time
from clock_cluster import SCRIPT_DIRECTORY, ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test, wait_until

SLOW_SITE = 0


def run_scenario(cluster):
    cluster.start_aged_cluster(1, "--topology", SCRIPT_DIRECTORY + "/regions.json", "--survival-goal", "region")
    replaced_paths, deleted_paths = ([f"app/{kind}/{index}" for index in range(30)] for kind in ("replaced", "deleted"))
    cluster.put_secrets(replaced_paths + deleted_paths, 2)
    cluster.run_command("status", "--wait-healthy", "60s")
    cluster.set_clock_offset(list_site_processes(SLOW_SITE), 0 if IS_CONTROL else -30)
    cluster.run_command("dev", "partition", "region:east")
    cluster.put_secrets([f"probe/{index}" for index in range(30)], 2)
    time.sleep(3)
    target_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(1)
    for path in replaced_paths:
        assert wait_until(lambda: cluster.send_request(SLOW_SITE, "POST", "data/" + path, {"data": {"value": "bad"}})[0] == 200, 30, 1), path
    for path in deleted_paths:
        assert wait_until(lambda: cluster.send_request(SLOW_SITE, "DELETE", "data/" + path)[0] == 204, 30, 1), path
    cluster.set_clock_offset(list_site_processes(SLOW_SITE), 0)
    cluster.run_command("dev", "heal")
    result = cluster.run_command("rollback", "--prefix", "app", "--to-time", target_time, must_succeed=False)
    failures = [line for line in result.stdout.splitlines() if line.startswith("failed")]
    print_log(*failures[:1])
    failed_paths = {line.split("\t")[1] for line in failures}
    missed_paths = set(cluster.list_unreadable_paths(replaced_paths + deleted_paths, 2)) - failed_paths
    if IS_CONTROL:
        assert not failed_paths
    print(f"expected: each of 60 paths is restored or named; actual: exit code {result.returncode}, {len(failed_paths)} named, "
          f"{len(missed_paths)} neither ({len(missed_paths & set(deleted_paths))} of them deleted)")
    return 1 if missed_paths else 0


run_test(run_scenario, ClockCluster)
