"""A delete or put during a failover, while the clock of one surviving site is slow."""
import concurrent.futures, time
from clock_cluster import DAY_SECONDS, SCRIPT_DIRECTORY, ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test, wait_until

SLOW_SITE, GATEWAY_INDEX = 0, 2


def run_scenario(cluster):
    cluster.start_aged_cluster(30, "--topology", SCRIPT_DIRECTORY + "/regions.json", "--survival-goal", "region")
    deleted_paths, replaced_paths = ([f"{kind}/{index}" for index in range(60)] for kind in ("deleted", "replaced"))
    cluster.put_secrets(deleted_paths + replaced_paths, GATEWAY_INDEX)
    cluster.run_command("status", "--wait-healthy", "60s")
    cluster.set_clock_offset(list_site_processes(SLOW_SITE), -8 * DAY_SECONDS)
    if not IS_CONTROL:
        cluster.run_command("dev", "partition", "region:east")

    def delete_secret(path):
        assert wait_until(lambda: cluster.send_request(GATEWAY_INDEX, "DELETE", "data/" + path)[0] == 204, 60, 1), path

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(delete_secret, deleted_paths))
    cluster.put_secrets(replaced_paths, GATEWAY_INDEX)
    changed_at = time.time()
    cluster.set_clock_offset(list_site_processes(SLOW_SITE), 0)
    cluster.run_command("dev", "heal")
    time.sleep(45)

    def is_lost(path):
        if path in deleted_paths:
            assert wait_until(lambda: cluster.send_request(GATEWAY_INDEX, "POST", "undelete/" + path, {"versions": [1]})[0] == 204, 30, 1), path
        status, body = cluster.send_request(GATEWAY_INDEX, "GET", f"data/{path}?version=1")
        assert status in (200, 404), (path, status, body)
        return status == 404

    lost_deleted, lost_replaced = ([path for path in paths if is_lost(path)] for paths in (deleted_paths, replaced_paths))
    for path in lost_deleted[:1]:
        print_log(cluster.run_command("history", path, must_succeed=False, is_quiet=True).stdout)
        cluster.run_command("undelete", path, must_succeed=False)
    print(f"expected: version 1 stays for 7 days; actual: {time.time() - changed_at:.0f} s later, it is erased for "
          f"{len(lost_deleted)} of 60 deleted and {len(lost_replaced)} of 60 overwritten secrets")
    return 1 if lost_deleted or lost_replaced else 0


run_test(run_scenario, ClockCluster)
