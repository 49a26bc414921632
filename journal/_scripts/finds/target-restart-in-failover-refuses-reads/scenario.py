"""East fails during a batch of moves, after the inheritance. The target's site then restarts with its disks.

With CONTROL=1, central-1 restarts instead.
"""
import time
from local_cluster import IS_CONTROL, run_test, wait_until
from region_cluster import REGION_SITES, RegionCluster


def run_scenario(cluster):
    cluster.start_regions("region", path_count=200)
    cluster.run_command("dev", "add-group", "--site", 0)
    rebalance = cluster.start_command("rebalance", "--batch-ranges", 256, "--bytes-per-second", 300)
    if not wait_until(lambda: cluster.load_map_file().get("moves"), 60, 0.005):
        raise RuntimeError("rebalance has published no move after 60 s")
    rebalance.kill()
    time.sleep(4)
    cluster.kill_sites(REGION_SITES["east"])
    if not cluster.wait_for_suspension("east"):
        raise RuntimeError("east is not suspended after 30 s")
    time.sleep(8)
    cluster_map = cluster.load_map_file()
    paths = [path for path in cluster.paths if ">" in cluster.describe_path(path, cluster_map)]
    if any(cluster.probe_paths("without east", (1, 3), paths)):
        raise RuntimeError("the failover is not complete")
    cluster.run_on_sites("restart", [2 if IS_CONTROL else 0])
    wait_until(lambda: cluster.get_status()["writable_fraction"] == 1, 25, 2)
    unreadable_paths = cluster.probe_paths("after the restart", (1, 3), paths, probes_puts=False)[0]
    print("expected: all %d moving secrets readable after the restart; actual: %d unreadable" % (len(paths), len(unreadable_paths)))
    return int(bool(unreadable_paths or cluster.violations))


run_test(run_scenario, RegionCluster)
