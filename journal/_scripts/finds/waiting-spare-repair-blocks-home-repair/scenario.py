"""Replaces members one at a time while repair onto spares waits. CONTROL=1 keeps the witness site running."""
import time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario, wait_until

DEAD_MEMBER, REPLACED_MEMBERS, REPAIR_TIMEOUT_SECONDS = 0, (1, 2, 3), 30


def replace_members_while_spares_wait(cluster):
    def get_group():
        return cluster.get_status()["groups"][0]

    def has_scanned(member_count):
        group = get_group()
        return group["is_serving"] and len(group["members"]) == member_count and group["is_scan_complete"]

    def count_missing_items(member):
        home_count = sum(0 in cluster.get_primary_groups(path) and member in cluster.get_positions(path, 0)[:7] for path in paths)
        return max(0, home_count - (get_group()["nodes"][member] or {}).get("items", 0))
    cluster.start_cluster()
    paths = [f"accounts/{index}" for index in range(400)]
    cluster.put_secrets(paths, thread_count=2)
    cluster.wait_until_healthy()
    time.sleep(5)  # Spares release their copies, and leases close.
    if not IS_CONTROL:
        cluster.run_command("dev", "kill", "site:1")
    cluster.run_command("dev", "kill", "site:0")
    cluster.run_command("dev", "restart", "site:0")
    if not wait_until(lambda: has_scanned(10), 90):
        raise SetupError("site 0 did not recover: " + cluster.get_status_text())
    cluster.run_command("dev", "kill", f"node:0/0/{DEAD_MEMBER}")
    if not wait_until(lambda: has_scanned(9), 60):
        raise SetupError("site 0 formed no epoch of 9 members: " + cluster.get_status_text())
    for member in REPLACED_MEMBERS:
        cluster.run_command("dev", "replace", f"node:0/0/{member}")
        if not wait_until(lambda: (get_group()["nodes"][member] or {}).get("items", 0) > 0, 60):
            raise SetupError(f"member {member} received no item: " + cluster.get_status_text())
        wait_until(lambda: count_missing_items(member) == 0, REPAIR_TIMEOUT_SECONDS)
        log_message(f"member {member} lacks {count_missing_items(member)} items")
    print(cluster.get_status_text())
    if not IS_CONTROL and get_group()["items_awaiting_repair"] == 0:
        raise SetupError("repair onto spares did not wait")
    missing_counts = [count_missing_items(member) for member in REPLACED_MEMBERS]
    return not any(missing_counts), f"expected: each replacement regains all its items; actual: they lack {missing_counts}"


run_scenario(replace_members_while_spares_wait)
