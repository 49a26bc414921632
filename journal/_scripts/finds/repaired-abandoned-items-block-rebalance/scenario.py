"""Leaves the items of refused puts in a cluster without a worker, and replaces its nodes one per group at a time.

CONTROL=1 omits the pause, so that the puts succeed.
"""
import collections, time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario, wait_until
from writer import Writer

SITE_COUNT, PUT_COUNT, ITEMS_PER_WRITE = 4, 5, 28


def replace_nodes_after_refused_puts(cluster):
    def count_items():
        return sum(node["items"] for group in cluster.get_status()["groups"] for node in group["nodes"] if node)

    def run_maintenance(*arguments):
        result = cluster.run_command(*arguments, "--stall-timeout", "45s", must_succeed=False)
        log_message(arguments, "exited with", result.returncode, (result.stdout + result.stderr).decode()[-500:])
        return result.returncode
    cluster.start_cluster("--sites", str(SITE_COUNT))
    for site in range(SITE_COUNT):
        cluster.run_command("dev", "kill", f"gateway:{site}")
    writer = Writer(cluster)
    expected_count = count_items() + (PUT_COUNT * ITEMS_PER_WRITE if IS_CONTROL else 0)
    if not IS_CONTROL:
        cluster.stop_processes(f"node-3-0-{member}" for member in range(10))
    results = writer.run_command(f"put accounts {PUT_COUNT} 1000000 1000000")
    cluster.run_command("dev", "resume", "site:3")
    time.sleep(2)
    writer.close_client()
    if set(results.values()) != {"acknowledged" if IS_CONTROL else "refused"}:
        raise SetupError(f"the puts returned {results}")
    log_message("puts:", dict(collections.Counter(results.values())), "abandoned items:", count_items() - expected_count)
    cluster.wait_until_healthy()
    for member in range(10):
        for site in range(SITE_COUNT):
            cluster.run_command("dev", "replace", f"node:{site}/0/{member}")
        cluster.wait_until_healthy()
    cluster.start_cluster()
    wait_until(lambda: count_items() <= expected_count, 45, 2)
    abandoned_count = count_items() - expected_count
    log_message("abandoned items with gateways:", abandoned_count)
    print(cluster.get_status_text())
    rebuild_code = run_maintenance("rebuild")
    cluster.run_command("dev", "add-group", "--site", "0")
    rebalance_code = run_maintenance("rebalance")
    return abandoned_count <= 0 and rebuild_code == rebalance_code == 0, (
        "expected: gateways erase the items of refused puts, and rebuild and rebalance exit with 0; "
        f"actual: {abandoned_count} items remain, rebuild exited with {rebuild_code}, rebalance with {rebalance_code}")


run_scenario(replace_nodes_after_refused_puts)
