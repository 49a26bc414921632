"""Restarts one member in each of 2 groups whose disks need 0.75 s for a sync. CONTROL=1 keeps the slow disks and omits the restarts."""
import os
import time

from cluster import IS_CONTROL, log_message, map_concurrently, run_scenario

SLOW_SITES, RESTARTED_MEMBER = range(2), 9
IOPS = os.environ.get("IOPS", "4")
SETTLE_SECONDS, SAMPLE_COUNT = 25, 5


def restart_beside_slow_disks(cluster):
    def count_successful_puts(prefix):
        return map_concurrently(lambda index: cluster.send_request(4, "POST", f"data/{prefix}/{index}", {"data": {"value": "x"}})[0], range(10), 10).count(200)

    def list_sites_without_epoch():
        groups = cluster.get_status()["groups"]
        return {site for site in SLOW_SITES if len(groups[site]["members"] or []) < 7}
    cluster.start_cluster()
    cluster.put_secrets([f"accounts/{index}" for index in range(50)])
    cluster.wait_until_healthy()
    for site in SLOW_SITES:
        cluster.run_command("dev", "slow", f"site:{site}", "--iops", IOPS)
    time.sleep(3)
    log_message("successful puts of 10 before the restarts:", count_successful_puts("before"))
    for site in () if IS_CONTROL else SLOW_SITES:
        cluster.run_command("dev", "kill", f"node:{site}/0/{RESTARTED_MEMBER}")
        time.sleep(1)
        cluster.run_command("dev", "restart", f"node:{site}/0/{RESTARTED_MEMBER}")
    time.sleep(SETTLE_SECONDS)
    failed_sites, put_count = set(SLOW_SITES), 0
    for sample in range(SAMPLE_COUNT):
        sites = list_sites_without_epoch()
        failed_sites, put_count = failed_sites & sites, put_count + count_successful_puts(f"after-{sample}")
        log_message("sites without an epoch:", sorted(sites), "; successful puts so far:", put_count)
        time.sleep(2)
    log_message(cluster.get_status_text())
    return not failed_sites, (f"expected: each group has an epoch {SETTLE_SECONDS} s after the restarts; actual: the sites {sorted(failed_sites)} have none "
                              f"in {SAMPLE_COUNT} samples, and {put_count} of {10 * SAMPLE_COUNT} puts succeed")


run_scenario(restart_beside_slow_disks)
