"""East fails during a batch of moves, after the inheritance. Once the failover is complete, central-1 restarts with its disks.

With CONTROL=1, no move is unfinished.
"""
from local_cluster import IS_CONTROL, run_test, wait_until
from region_cluster import REGION_SITES, RegionCluster


def run_scenario(cluster):
    cluster.start_regions("region", path_count=64)
    if not IS_CONTROL:
        cluster.run_command("dev", "add-group", "--site", 0)
        rebalance = cluster.start_command("rebalance", "--batch-ranges", 256, "--bytes-per-second", 500)
        if not wait_until(lambda: "moving_secrets" in open(rebalance.output_file).read(), 90):
            raise RuntimeError("rebalance has not reached the phase moving_secrets after 90 s")
    cluster.kill_sites(REGION_SITES["east"])
    if not cluster.wait_for_suspension("east"):
        raise RuntimeError("east is not suspended after 30 s")
    def has_merged():
        return all('merged the records for a suspension" phase=active' in open(cluster.get_path("logs/node-%d-0-%d.log" % (site, member))).read()
                   for site in range(4) for member in range(10))
    if not wait_until(has_merged, 60, 0.5) or any(cluster.probe_paths("without east", (1, 3))):
        raise RuntimeError("the failover is not complete")
    cluster.run_on_sites("restart", [2])
    wait_until(lambda: cluster.get_status()["writable_fraction"] == 1, 45, 2)
    unreadable_paths, unwritable_paths = cluster.probe_paths("after the restart", (1, 3))
    print("expected: all %d secrets readable and writable 45 s after the restart of central-1; actual: %d unreadable, %d unwritable"
          % (len(cluster.paths), len(unreadable_paths), len(unwritable_paths)))
    return int(bool(unreadable_paths or unwritable_paths or cluster.violations))


run_test(run_scenario, RegionCluster)
