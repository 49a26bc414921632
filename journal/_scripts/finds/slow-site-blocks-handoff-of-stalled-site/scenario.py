"""Puts secrets while the disks of the last site serve 1 operation a second, and those of site 0 serve IOPS.

REGIONS has one letter for each site. CONTROL=1 omits the limit of site 0.
"""
import collections
import json
import os
import time

from cluster import IS_CONTROL, log_message, map_concurrently, run_scenario

REGIONS = os.environ.get("REGIONS", "aaaabb")
SLOW_SITE, GATEWAY_SITE, STALLED_SITE = 0, 1, len(REGIONS) - 1
INTERVAL_SECONDS, INTERVAL_COUNT = 9, 2


def put_with_slow_and_stalled_sites(cluster):
    topology_file, sites = os.path.join(os.path.dirname(cluster.directory), "topology.json"), range(len(REGIONS))
    with open(topology_file, "w") as file:
        json.dump({"sites": [{"name": f"{region}-{index}", "region": region} for index, region in enumerate(REGIONS)],
                   "rtt_ms": [[10 * (row != column) for column in sites] for row in sites]}, file)
    cluster.start_cluster("--topology", topology_file, "--placement", "uniform")
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.run_command("dev", "slow", f"site:{SLOW_SITE}", "--iops", os.environ.get("IOPS", "30"))
    cluster.put_secrets([f"initial/{index}" for index in range(20)], GATEWAY_SITE)
    cluster.run_command("dev", "slow", f"site:{STALLED_SITE}", "--iops", "1")
    for interval in range(INTERVAL_COUNT):
        deadline, statuses = time.monotonic() + INTERVAL_SECONDS, {True: collections.Counter(), False: collections.Counter()}

        def put_until_deadline(thread_index):
            while time.monotonic() < deadline:
                path = f"{thread_index}/{time.monotonic_ns()}"
                groups = cluster.get_primary_groups(path)
                if STALLED_SITE in groups and (SLOW_SITE in groups) == (thread_index < 12):
                    status = cluster.send_request(GATEWAY_SITE, "POST", "data/" + path, {"data": {"value": "x"}})[0]
                    statuses[SLOW_SITE in groups][status] += 1
                    time.sleep(0.2 + 0.03 * thread_index)
        map_concurrently(put_until_deadline, range(16), 16)
        log_message("interval", interval, "paths in site 0:", dict(statuses[True]), "other paths:", dict(statuses[False]))
    success_count, put_count = statuses[True][200], sum(statuses[True].values())
    return success_count >= 0.9 * put_count, (f"expected: puts continue; actual: {success_count} of {put_count} puts "
                                              "of the last interval succeeded on paths with groups in both sites")


run_scenario(put_with_slow_and_stalled_sites)
