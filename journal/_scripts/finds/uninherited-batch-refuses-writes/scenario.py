"""Under the goal `site`, east fails just after `rebalance` has published a batch of moves to a new group in west-1.

With CONTROL=1, it fails after the inheritance.
"""
import os, signal, time
from local_cluster import IS_CONTROL, run_test, wait_until
from region_cluster import REGION_SITES, RegionCluster


def run_scenario(cluster):
    cluster.start_regions("site", path_count=200)
    cluster.run_command("dev", "add-group", "--site", 0)
    process_ids = [cluster.get_process_id("node-%d-0-%d" % (site, member)) for member in range(10) for site in REGION_SITES["east"]]
    rebalance = cluster.start_command("rebalance", "--batch-ranges", 256, "--bytes-per-second", 500)
    is_due = (lambda: "moving_secrets" in open(rebalance.output_file).read()) if IS_CONTROL else (lambda: cluster.load_map_file().get("moves"))
    if not wait_until(is_due, 90, 0.002):
        raise RuntimeError("rebalance has not reached the step after 90 s")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    cluster.kill_sites(REGION_SITES["east"])
    time.sleep(12)
    layouts = {path: cluster.describe_path(path) for path in cluster.paths}
    paths = [path for path, layout in layouts.items() if ">" in layout and layout.count("e") <= 1]
    unreadable_paths, unwritable_paths = cluster.probe_paths("without east", (1, 3), paths)
    unreadable_paths += cluster.probe_paths("after the puts", (1, 3), paths, probes_puts=False)[0]
    print("expected: all %d moving secrets with at most one group in east writable; actual: %d unwritable, %d unreadable"
          % (len(paths), len(unwritable_paths), len(unreadable_paths)))
    return int(bool(unreadable_paths or unwritable_paths or cluster.violations))


run_test(run_scenario, RegionCluster)
