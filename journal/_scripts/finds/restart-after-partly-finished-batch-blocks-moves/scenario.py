"""East is lost during a batch of moves. `rebalance --lost-site` finishes a part of that batch, and the target's site restarts.

CONTROL=1 omits the restart. BATCH=0 omits the earlier batch. GOAL selects the survival goal, and SITE the restarted site.
"""
import os, time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until
from region_cluster import REGION_SITES, RegionCluster


def list_unsettled_groups(cluster_map):
    """Returns the groups with a finished move that is not older than every unfinished one."""
    moves = {(move["range"], move["stripe"]) for move in cluster_map.get("moves") or []}
    if not moves:
        return set()
    oldest_version = min(max(cluster_map["join_versions"][index]) for index, _ in moves)
    return {group for index, groups in enumerate(cluster_map["ranges"]) for stripe, group in enumerate(groups)
            if (index, stripe) not in moves and cluster_map["join_versions"][index][stripe] >= oldest_version}


def run_scenario(cluster):
    cluster.start_regions(os.environ.get("GOAL", "region"), path_count=200)
    if os.environ.get("BATCH") != "0":
        cluster.run_command("dev", "add-group", "--site", 0)
        rebalance = cluster.start_command("rebalance", "--batch-ranges", 512, "--bytes-per-second", 300)
        if not wait_until(lambda: cluster.load_map_file().get("moves"), 60, 0.005):
            raise RuntimeError("rebalance has published no move after 60 s")
        rebalance.kill()
        time.sleep(3)
    cluster.kill_sites(REGION_SITES["east"])
    time.sleep(6)
    rebalance = cluster.start_command("rebalance", "--lost-site", "east-1,east-2", "--bytes-per-second", 20000, "--batch-ranges", 512)
    wait_until(lambda: list_unsettled_groups(cluster.load_map_file()) or rebalance.poll() is not None, 40, 0.02)
    time.sleep(2)
    rebalance.kill()
    cluster_map = cluster.load_map_file()
    print_log("map version", cluster_map["version"], "moves", len(cluster_map.get("moves") or []), "unsettled groups", list_unsettled_groups(cluster_map))
    if not cluster_map.get("moves"):
        raise RuntimeError("expected unfinished moves: " + open(rebalance.output_file).read()[-500:])
    if not IS_CONTROL:
        cluster.run_on_sites("restart", [int(os.environ.get("SITE", 0))])
    time.sleep(5)
    result = cluster.run_command("rebalance", "--batch-ranges", 1024, "--stall-timeout", "30s", "--max-queueing-delay", 0, must_succeed=False, timeout_seconds=200)
    fraction = cluster.get_status()["writable_fraction"]
    unwritable_paths = cluster.list_failing_paths(cluster.put_checked, cluster.paths[:60], (1,))
    os.system("grep -h 'action failed' %s | tail -n 2" % cluster.get_path("logs/node-0-1-1.log"))
    print("expected: rebalance exits with 0 and 60 puts succeed; actual: exit code %d, %d puts failed, writable_fraction %.2f"
          % (result.returncode, len(unwritable_paths), fraction))
    return int(bool(result.returncode or unwritable_paths or cluster.violations))


run_test(run_scenario, RegionCluster)
