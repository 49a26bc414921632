"""East, west and central are cut off in turn, each 0.7 s after the return of the previous region.

With CONTROL=1, central is cut off only after the suspension of west has closed.
"""
import time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until
from region_cluster import RegionCluster


def switch_outage(cluster, region, waits_for_closing=False):
    cluster.run_command("dev", "heal")
    time.sleep(0.7)
    if waits_for_closing and not wait_until(lambda: not cluster.get_phase()[1], 60, 0.5):
        raise RuntimeError("the suspension has not closed after 60 s")
    cluster.run_command("dev", "partition", "region:" + region)
    time.sleep(20)


def run_scenario(cluster):
    cluster.start_regions("region", path_count=96)
    cluster.run_command("dev", "partition", "region:east")
    if not cluster.wait_for_suspension("east"):
        raise RuntimeError("east is not suspended after 30 s")
    switch_outage(cluster, "west")
    print_log(cluster.get_phase())
    switch_outage(cluster, "central", IS_CONTROL)
    # No suspension has given these paths a pair, so each write quorum has included their group in east or in west.
    paths = [path for path in cluster.paths if [name[0] for name in cluster.describe_path(path).split()] == list("ccew")]
    unreadable_paths, unwritable_paths = cluster.probe_paths("without central", (0, 4), paths)
    print("expected: all %d secrets with one group each in east and west readable and writable; actual: %d unreadable, %d unwritable"
          % (len(paths), len(unreadable_paths), len(unwritable_paths)))
    return int(bool(unreadable_paths or unwritable_paths or cluster.violations))


run_test(run_scenario, RegionCluster)
