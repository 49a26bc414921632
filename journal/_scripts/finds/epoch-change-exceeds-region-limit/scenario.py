"""Restarts single nodes of the handoff site while one site is down, and then loses the other region.

IOPS limits the disks of the handoff site. CONTROL=1 omits the restarts.
"""
import collections
import itertools
import json
import os
import threading
import time

from cluster import IS_CONTROL, log_message, map_concurrently, run_scenario

REGIONS = ["west"] * 3 + ["east"] * 3
WESTERN_SITES, EASTERN_SITES, HANDOFF_SITE, FAILED_SITE = range(3), range(3, 6), 4, 5


def lose_region_after_restarts(cluster):
    topology_file = os.path.join(os.path.dirname(cluster.directory), "topology.json")
    with open(topology_file, "w") as file:
        json.dump({"sites": [{"name": f"{region}-{index}", "region": region} for index, region in enumerate(REGIONS)],
                   "rtt_ms": [[10 * (row != column) for column in range(6)] for row in range(6)]}, file)
    cluster.start_cluster("--topology", topology_file, "--placement", "uniform")
    cluster.wait_until_healthy()
    cluster.run_command("dev", "kill", f"site:{FAILED_SITE}")
    cluster.run_command("dev", "slow", f"site:{HANDOFF_SITE}", "--iops", os.environ.get("IOPS", "40"))
    acknowledged_paths, stop_event = [], threading.Event()

    def put_until_stopped(thread_index):
        for path in (f"accounts/{thread_index}/{index}" for index in itertools.count()):
            groups = cluster.get_primary_groups(path)
            if FAILED_SITE in groups and HANDOFF_SITE not in groups:
                if cluster.send_request(3, "POST", "data/" + path, {"data": {"value": path}})[0] == 200:
                    acknowledged_paths.append(path)
                if stop_event.wait(0.05):
                    return
    threads = [threading.Thread(target=put_until_stopped, args=(index,), daemon=True) for index in range(6)]
    for thread in threads:
        thread.start()
    for member in range(3):
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_command("dev", "kill", f"node:{HANDOFF_SITE}/0/{member}")
            time.sleep(1.5)
            cluster.run_command("dev", "restart", f"node:{HANDOFF_SITE}/0/{member}")
    time.sleep(2)
    stop_event.set()
    for thread in threads:
        thread.join()
    for site in WESTERN_SITES:
        cluster.run_command("dev", "kill", "--wipe", f"site:{site}")
    cluster.run_command("dev", "down")
    share_counts = sum(map(collections.Counter, map_concurrently(cluster.count_shares_on_disks, EASTERN_SITES)), collections.Counter())
    log_message("paths by surviving shares:", sorted(collections.Counter(share_counts[path] for path in acknowledged_paths).items()))
    lost_count = sum(share_counts[path] < 8 for path in acknowledged_paths)
    return lost_count == 0, (f"expected: the loss of one region destroys no secret; actual: {lost_count} of "
                             f"{len(acknowledged_paths)} acknowledged secrets have under 8 shares on the surviving disks")


run_scenario(lose_region_after_restarts)
