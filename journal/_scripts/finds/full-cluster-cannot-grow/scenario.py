"""Fills every node's disk with secrets, adds a group in each of the sites in ADDED_SITES, and rebalances. Needs root for tmpfs.

CONTROL=1 stores 300 secrets, which fill no disk.
"""
import collections
import itertools
import os
import shutil

from cluster import IS_CONTROL, log_message, map_concurrently, run_scenario

ADDED_SITES = os.environ.get("ADDED_SITES", "0 1").split()


def grow_full_cluster(cluster):
    def put_secret(index):
        return cluster.send_request(index % 5, "POST", f"data/accounts/{index}", {"data": {"value": "x" * 50000}})[0]

    def log_available_space():
        log_message("least and most available MiB by site:", [
            (min(sizes), max(sizes)) for site in range(5)
            for sizes in [[shutil.disk_usage(cluster.get_data_directory(site, member)).free >> 20 for member in range(10)]]])
    cluster.start_cluster()
    cluster.run_command("dev", "down")
    for site, member in itertools.product(range(5), range(10)):
        cluster.mount_tmpfs(cluster.get_data_directory(site, member), 40)
    cluster.run_command("dev", "up")
    cluster.wait_until_healthy()
    for start in range(0, 300 if IS_CONTROL else 3000, 30):
        if 200 not in map_concurrently(put_secret, range(start, start + 30), 6):
            break
    log_message("puts:", start, "; full nodes:", cluster.get_status_text().count("cannot store items"))
    log_message([line for line in cluster.get_status_text().splitlines() if "handed off" in line])
    log_available_space()
    for site in ADDED_SITES:
        cluster.run_command("dev", "add-group", "--site", site)
    result = cluster.run_command("rebalance", "--stall-timeout", "30s", must_succeed=False, timeout_seconds=200)
    status_lines = cluster.get_status_text().splitlines()
    log_message(result.stdout.decode(), result.stderr.decode()[-500:], "\n".join(line for line in status_lines if "cannot store items" not in line))
    cluster.load_settings()
    log_message("unfinished moves by source and target:", collections.Counter(
        (move["from"], cluster.cluster_map["ranges"][move["range"]][move["stripe"]]) for move in cluster.cluster_map.get("moves") or []))
    log_available_space()
    log_message("successful puts of 30:", map_concurrently(put_secret, range(5000, 5030), 6).count(200))
    return result.returncode == 0, f"expected: rebalance ends; actual: exit code {result.returncode}, {result.stderr.decode().splitlines()[-1:]}"


run_scenario(grow_full_cluster)
