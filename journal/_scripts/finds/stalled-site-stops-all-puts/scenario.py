"""Puts secrets while the disks of one of 5 sites serve 1 operation a second.

That site is in the region of 2 sites. With CONTROL=1 it is in the region of 3.
"""
import collections
import json
import os
import time

from cluster import IS_CONTROL, log_message, map_concurrently, run_scenario

REGIONS = ["west"] * 3 + ["east"] * 2
STALLED_SITE = "site:2" if IS_CONTROL else "site:4"
INTERVAL_SECONDS, INTERVAL_COUNT = 10, int(os.environ.get("INTERVAL_COUNT", 3))


def put_with_stalled_site(cluster):
    topology_file = os.path.join(os.path.dirname(cluster.directory), "topology.json")
    with open(topology_file, "w") as file:
        json.dump({"sites": [{"name": f"{region}-{index}", "region": region} for index, region in enumerate(REGIONS)],
                   "rtt_ms": [[10 * (row != column) for column in range(5)] for row in range(5)]}, file)
    cluster.start_cluster("--topology", topology_file, "--placement", "uniform")
    cluster.wait_until_healthy()
    cluster.put_secrets([f"initial/{index}" for index in range(20)])
    cluster.run_command("dev", "slow", STALLED_SITE, "--iops", "1")
    for interval in range(INTERVAL_COUNT):
        deadline, statuses = time.monotonic() + INTERVAL_SECONDS, []

        def put_until_deadline(thread_index):
            while time.monotonic() < deadline:
                statuses.append(cluster.send_request(0, "POST", f"data/{thread_index}/{time.monotonic_ns()}", {"data": {"value": "x"}})[0])
                time.sleep(0.1 + 0.03 * thread_index)
        map_concurrently(put_until_deadline, range(12), 12)
        log_message("interval", interval, "statuses", dict(collections.Counter(statuses)))
    return 2 * statuses.count(200) > len(statuses), (f"expected: puts continue in the 4 other sites; actual: {statuses.count(200)} of "
                                                     f"{len(statuses)} puts of the last interval succeeded")


run_scenario(put_with_stalled_site)
