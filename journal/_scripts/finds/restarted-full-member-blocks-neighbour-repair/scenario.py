"""Replaces a member while another has restarted with a full disk. CONTROL=1 omits the restart. Needs root for tmpfs."""
import os, signal, time

from cluster import IS_CONTROL, SetupError, run_scenario, wait_until

FULL_MEMBER, REPLACED_MEMBER, REPAIR_TIMEOUT_SECONDS = 9, 3, 150


def replace_beside_restarted_full_member(cluster):
    def get_group():
        return cluster.get_status()["groups"][0]

    def count_items():
        return (get_group()["nodes"][REPLACED_MEMBER] or {}).get("items", 0)
    cluster.start_cluster()
    full_node, directory = f"node:0/0/{FULL_MEMBER}", cluster.get_data_directory(0, FULL_MEMBER)
    cluster.run_command("dev", "kill", full_node)
    cluster.mount_tmpfs(directory, 16)
    cluster.run_command("dev", "restart", full_node)
    cluster.wait_until_healthy()
    paths = [f"accounts/{index}" for index in range(400)]
    cluster.put_secrets(paths[:200], thread_count=2)
    cluster.wait_until_healthy()
    cluster.fill_disk(directory)
    cluster.put_secrets(paths[200:], thread_count=2)
    if not wait_until(lambda: get_group()["unwritable_nodes"] == 1, 60):
        raise SetupError("status does not report the full disk")
    if not IS_CONTROL:
        # SIGTERM keeps spares from taking its slots. The missed records exceed the preallocated 512 KiB.
        os.kill(cluster.get_process_id(f"node-0-0-{FULL_MEMBER}"), signal.SIGTERM)
        missed_paths = [f"missed/{index}-" + "x" * 480 for index in range(2000)]
        cluster.put_secrets(missed_paths, thread_count=2)
        paths += missed_paths
        cluster.fill_disk(directory)
        cluster.run_command("dev", "restart", full_node)
        time.sleep(3)
        if get_group()["nodes"][FULL_MEMBER]["is_caught_up"]:
            raise SetupError("the full member has caught up")
    expected_count = sum(0 in cluster.get_primary_groups(path) and REPLACED_MEMBER in cluster.get_positions(path, 0)[:7] for path in paths)
    cluster.run_command("dev", "replace", f"node:0/0/{REPLACED_MEMBER}")
    start_time = time.monotonic()
    has_repaired = wait_until(lambda: count_items() >= expected_count, REPAIR_TIMEOUT_SECONDS, 2)
    print(cluster.get_status_text())
    return has_repaired, f"expected: the replacement regains its {expected_count} items; actual: {count_items()} after {time.monotonic() - start_time:.0f} s"


run_scenario(replace_beside_restarted_full_member)
