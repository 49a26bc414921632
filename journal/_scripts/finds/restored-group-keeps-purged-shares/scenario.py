"""Restores one group from a snapshot that precedes a rebalancing, and then purges every secret."""
import os, shutil, time
from cluster import IS_CONTROL, SetupError, log_message, map_concurrently, run_scenario, wait_until

SITES = (0,)
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 90))


def restart_groups(cluster, change_directory):
    """Restarts group 0 of each site in SITES, one at a time, and calls change_directory for each stopped node."""
    for site in SITES:
        targets = [f"node:{site}/0/{member}" for member in range(10)]
        for target in targets:
            cluster.run_command("dev", "kill", target)
        for member in range(10):
            change_directory(cluster.get_data_directory(site, member))
        for target in targets:
            cluster.run_command("dev", "restart", target)
        wait_until(lambda: "catching up" not in cluster.get_status_text(), 60)
        time.sleep(5)


def get_snapshot_directory(directory):
    return directory.replace("/data/node-", "/snapshot-")


def restore_snapshot(directory):
    if not IS_CONTROL:
        shutil.rmtree(directory)
        shutil.copytree(get_snapshot_directory(directory), directory)


def count_items(cluster):
    return [sum(node["items"] for node in group["nodes"] if node) for group in cluster.get_status()["groups"]]


def run_test(cluster):
    cluster.start_cluster("--sites", "5")
    paths = [f"accounts/{index}" for index in range(200)]
    cluster.put_secrets(paths)
    cluster.wait_until_healthy()
    restart_groups(cluster, lambda directory: shutil.copytree(directory, get_snapshot_directory(directory)))
    for site in SITES:
        cluster.run_command("dev", "add-group", "--site", str(site))
    cluster.run_command("rebalance")
    time.sleep(8)
    log_message("items after the rebalancing:", count_items(cluster))
    restart_groups(cluster, restore_snapshot)
    cluster.run_command("rebuild")
    cluster.wait_until_healthy()
    log_message("items after the restore:", count_items(cluster))
    statuses = map_concurrently(lambda path: cluster.send_request(2, "DELETE", "metadata/" + path)[0], paths)
    if set(statuses) != {204}:
        raise SetupError(f"the purges answered {set(statuses)}")
    token_table_item_count = 28
    wait_until(lambda: sum(count_items(cluster)) <= token_table_item_count, TIMEOUT_SECONDS, 5)
    log_message("items after the purges:", count_items(cluster))
    if os.environ.get("REBALANCE_AGAIN") == "1":
        cluster.run_command("rebalance")
        time.sleep(10)
    item_count, is_healthy = sum(count_items(cluster)) - token_table_item_count, cluster.wait_until_healthy(10, False)
    return item_count <= 0, f"expected: no item of 200 purged secrets after {TIMEOUT_SECONDS} s; actual: {max(item_count, 0)} items, status healthy: {is_healthy}"


run_scenario(run_test)
