"""Stops a source group during a move, overwrites its secrets, finishes the move, restarts the group, and purges every secret."""
import subprocess, time
from cluster import IS_CONTROL, SetupError, log_message, map_concurrently, run_scenario, wait_until

TIMEOUT_SECONDS = 60
TOKEN_TABLE_ITEM_COUNT = 28


def count_items(cluster):
    return [sum(node["items"] for node in group["nodes"] if node) for group in cluster.get_status()["groups"]]


def run_test(cluster):
    cluster.start_cluster("--sites", "5")
    paths = [f"accounts/{index}" for index in range(80)]
    cluster.put_secrets(paths, value="x" * 60000)
    cluster.run_command("dev", "add-group", "--site", "0")
    rebalance = subprocess.Popen([cluster.binary, "rebalance", "--dir", cluster.directory, "--batch-ranges", "1024", "--bytes-per-second", "1000"],
                                 stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.child_processes.append(rebalance)
    if not wait_until(lambda: sum(count_items(cluster)[5:]) > 0, 60):
        raise SetupError("the move copied no item within 60 s")
    time.sleep(3)
    rebalance.kill()
    targets = [] if IS_CONTROL else [f"node:0/0/{member}" for member in range(10)]
    for target in targets:
        cluster.run_command("dev", "kill", target)
    cluster.put_secrets(paths, gateway_index=2)
    # The token table is a secret too, and cannot leave a stopped group without a write.
    cluster.run_command("token", "create", "rewrite", "--allow", "read:accounts")
    cluster.run_command("rebalance", "--stall-timeout", "45s")
    log_message("rebalance exited with 0; items:", count_items(cluster))
    for target in targets:
        cluster.run_command("dev", "restart", target)
    cluster.wait_until_healthy()
    statuses = map_concurrently(lambda path: cluster.send_request(2, "DELETE", "metadata/" + path)[0], paths)
    if set(statuses) != {204}:
        raise SetupError(f"the purges answered {set(statuses)}")
    wait_until(lambda: sum(count_items(cluster)) <= TOKEN_TABLE_ITEM_COUNT, TIMEOUT_SECONDS, 5)
    log_message("items after the purges:", count_items(cluster))
    item_count = max(sum(count_items(cluster)) - TOKEN_TABLE_ITEM_COUNT, 0)
    return item_count == 0, (f"expected: no item of 80 purged secrets after {TIMEOUT_SECONDS} s; actual: {item_count} items, "
                             f"status healthy: {cluster.wait_until_healthy(10, False)}")


run_scenario(run_test)
