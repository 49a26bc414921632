"""Site 0 has slow disks, and site 5 fails silently during puts. Site 0 recovers, and the region of sites 0 to 2 is then lost.

CONTROL=1 omits the slow disks.
"""
import collections
import json
import os
import subprocess
import time

from cluster import IS_CONTROL, SetupError, log_message, map_concurrently, run_scenario

REGIONS = "aaabbc"
LOST_SITES, SURVIVING_SITES, SLOW_SITE, GATEWAY_SITE, FAILED_SITE = range(3), range(3, 6), 0, 4, 5


def list_nodes(sites):
    return [f"node-{site}-0-{member}" for site in sites for member in range(10)]


def lose_region_after_handoffs(cluster):
    topology_file, sites = os.path.join(os.path.dirname(cluster.directory), "topology.json"), range(len(REGIONS))
    with open(topology_file, "w") as file:
        json.dump({"sites": [{"name": f"{region}-{index}", "region": region} for index, region in enumerate(REGIONS)],
                   "rtt_ms": [[10 * (row != column) for column in sites] for row in sites]}, file)
    cluster.start_cluster("--topology", topology_file, "--placement", "uniform")
    cluster.wait_until_healthy()
    candidates = [path for path in (f"accounts/{index}" for index in range(5000))
                  if {SLOW_SITE, FAILED_SITE} <= set(cluster.get_primary_groups(path))]
    log_message(len(candidates), "of 5000 paths have primary groups in both sites")
    paths, other_paths = candidates[:24], candidates[24:]
    cluster.put_secrets(other_paths[:24], GATEWAY_SITE)
    if not IS_CONTROL:
        cluster.run_command("dev", "slow", f"site:{SLOW_SITE}", "--iops", os.environ.get("IOPS", "30"))
    deadline = time.monotonic() + 6

    def put_secret(path):
        return cluster.send_request(GATEWAY_SITE, "POST", "data/" + path, {"data": {"value": "second"}})[0]

    def put_until_deadline(_):
        while time.monotonic() < deadline:
            put_secret(other_paths.pop())
            time.sleep(0.3)
    map_concurrently(put_until_deadline, range(4), 4)
    log_message("pausing site", FAILED_SITE)
    cluster.stop_processes(list_nodes([FAILED_SITE]))
    statuses = map_concurrently(put_secret, paths, len(paths))
    log_message("put statuses:", dict(collections.Counter(statuses)))
    paths = [path for path, status in zip(paths, statuses) if status == 200]
    if not paths:
        raise SetupError("no put was acknowledged")
    cluster.run_command("dev", "kill", f"site:{FAILED_SITE}")
    cluster.run_command("dev", "heal")
    time.sleep(20)  # The stripes of SLOW_SITE return.
    cluster.stop_processes(list_nodes(LOST_SITES))
    for site in LOST_SITES:
        cluster.run_command("dev", "kill", f"site:{site}")
    share_counts = map_concurrently(cluster.count_shares_on_disks, LOST_SITES)
    log_message("paths by shares in the sites of region a:", dict(collections.Counter(tuple(counts.get(path, 0) for counts in share_counts) for path in paths)))
    for site in LOST_SITES:
        cluster.run_command("dev", "kill", "--wipe", f"site:{site}")
    cluster.run_command("dev", "down")
    result = subprocess.run([cluster.binary, "recover", "--key", f"{cluster.directory}/keys", "--writer-keys", f"{cluster.directory}/keys/writer.keys",
                             "--all", "--output", f"{cluster.directory}/recovered",
                             *[cluster.get_data_directory(site, member) for site in SURVIVING_SITES for member in range(10)]], capture_output=True, text=True)
    entries = {entry["path"]: entry for entry in map(json.loads, result.stdout.splitlines())}
    log_message("recover:", dict(collections.Counter(entries[path].get("error", entries[path]["status"]).split(" of write")[0] for path in paths)))
    lost_count = sum(entries[path]["status"] != "recovered" for path in paths)
    return lost_count == 0, (f"expected: the loss of one region destroys no secret; actual: {lost_count} of {len(paths)} "
                             "acknowledged secrets cannot be recovered from the surviving disks")


run_scenario(lose_region_after_handoffs)
