"""Writes secrets during a fault of one eastern site, and then loses the disks of the western region.

FAULT=pause (the default) pauses the eastern site, and FAULT=slow limits its disks. CONTROL=1 omits that fault.
"""
import collections
import json
import os

from cluster import IS_CONTROL, SetupError, log_message, map_concurrently, run_scenario, wait_until

REGIONS = ["west"] * 3 + ["central"] * 2 + ["east"] * 2
WESTERN_SITES, SURVIVING_SITES, FAULTY_SITE = range(3), range(3, 7), "site:6"
IS_SLOW = os.environ.get("FAULT") == "slow"
PATHS = [f"accounts/{index}" for index in range(200)]


def lose_region_after_handoff(cluster):
    topology_file = os.path.join(os.path.dirname(cluster.directory), "topology.json")
    with open(topology_file, "w") as file:
        json.dump({"sites": [{"name": f"{region}-{index}", "region": region} for index, region in enumerate(REGIONS)],
                   "rtt_ms": [[10 * (row != column) for column in range(7)] for row in range(7)]}, file)
    cluster.start_cluster("--topology", topology_file, "--placement", "uniform")
    cluster.wait_until_healthy()
    if any(sum(group in WESTERN_SITES for group in groups) > 2 for groups in cluster.cluster_map["ranges"]):
        raise SetupError("a key range has 3 primary groups in the western region")
    cluster.put_secrets(PATHS, gateway_index=3)
    if not IS_CONTROL:
        cluster.run_command("dev", *(["slow", FAULTY_SITE, "--iops", "15"] if IS_SLOW else ["pause", FAULTY_SITE]))
    cluster.put_secrets(PATHS, gateway_index=3, value="second")
    cluster.stop_processes([f"node-{site}-0-{member}" for site in WESTERN_SITES for member in range(10)])
    for site in WESTERN_SITES:
        cluster.run_command("dev", "kill", "--wipe", f"site:{site}")
    cluster.run_command("dev", "heal")
    cluster.run_command("dev", "resume", FAULTY_SITE)
    unreadable_paths = set(PATHS)

    def are_all_paths_readable():
        unreadable_paths.difference_update(cluster.list_paths_readable_by_cli(sorted(unreadable_paths)))
        return not unreadable_paths
    wait_until(are_all_paths_readable, 20)
    cluster.run_command("dev", "down")
    share_counts = sum(map(collections.Counter, map_concurrently(cluster.count_shares_on_disks, SURVIVING_SITES)), collections.Counter())
    log_message("paths by surviving shares:", sorted(collections.Counter(share_counts[path] for path in PATHS).items()))
    lost_count = sum(share_counts[path] < 8 for path in unreadable_paths)
    return lost_count == 0, (f"expected: the loss of one region destroys no secret; actual: {len(unreadable_paths)} of {len(PATHS)} "
                             f"are unreadable, and {lost_count} of those have under 8 shares on the surviving disks")


run_scenario(lose_region_after_handoff)
