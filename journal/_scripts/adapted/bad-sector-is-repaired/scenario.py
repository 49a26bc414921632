"""Every read of one node's segment fails for good. Needs strace and root.

The node's counter of rebuilt items restarts with its process, so the script inspects the disks without that segment.
CONTROL=1 omits the fault, and still removes the segment: it must report the missing shares, with exit code 1.
"""
import glob
import os
import re
import subprocess
import time

from cluster import log_message, map_concurrently, run_scenario, wait_until


def count_site_shares(cluster):
    """Returns the number of intact shares of each path on the disks of site 0, whose nodes must be stopped."""
    result = subprocess.run([cluster.binary, "recover", "--key", "keys", "--writer-keys", "keys/writer.keys", "--all",
                             "--output", "recovered", *(cluster.get_data_directory(0, member) for member in range(10))],
                            cwd=cluster.directory, capture_output=True, text=True, timeout=60)
    return {path: int(count) for path, count in re.findall(r'"path":"([^"]+)".*the disks hold (\d+) of write', result.stdout)}


def fail_segment(cluster, is_control):
    cluster.start_cluster("--sites", "4")
    secrets = {f"accounts/{index}": os.urandom(1000).hex() for index in range(40)}
    cluster.put_secrets(secrets)
    cluster.wait_until_healthy()
    time.sleep(5)

    def get_node():
        return cluster.get_status()["groups"][0]["nodes"][4] or {}
    item_count, (segment,) = get_node()["items"], glob.glob(cluster.get_data_directory(0, 4) + "/segment-*.log")
    if not is_control:
        cluster.child_processes.append(subprocess.Popen(
            ["strace", "-f", "-qq", "-o", os.devnull, "-P", segment, "-e", "trace=pread64,preadv2",
             "-e", "inject=pread64,preadv2:error=EIO", "-p", str(cluster.get_process_id("node-0-0-4"))]))
    time.sleep(2)
    start_time = time.monotonic()
    wrong_count = sum(result != (200, value) for result, value in zip(map_concurrently(cluster.get_secret, secrets), secrets.values()))

    def has_all_items():
        node = get_node()
        has_new_segment = glob.glob(cluster.get_data_directory(0, 4) + "/segment-*.log") != [segment]
        return (is_control or has_new_segment) and node.get("is_scan_complete") and node["items"] >= item_count and not node.get("storage_problem")
    is_repaired = bool(wait_until(has_all_items, 120, 2))
    log_message(f"after {time.monotonic() - start_time:.0f} s", *cluster.read_log("node-0-0-4")[-5:], get_node())
    is_healthy = cluster.wait_until_healthy(30, must_succeed=False).returncode == 0
    audit = cluster.run_command("audit", must_succeed=False)
    cluster.run_command("dev", "down")
    log_message("files:", os.listdir(cluster.get_data_directory(0, 4)))
    if os.path.exists(segment):
        os.remove(segment)
    share_counts = count_site_shares(cluster)
    whole_count = sum(share_counts.get(path) == 4 for path in secrets)
    is_right = is_repaired and is_healthy and audit.returncode == 0 and whole_count == len(secrets) and wrong_count == 0
    return int(not is_right), (
        f"expected: the node has its {item_count} items again, and all {len(secrets)} stripes have 4 shares without the failing segment; "
        f"actual: {is_repaired}, {whole_count} stripes, {wrong_count} failed reads, healthy {is_healthy}, audit exit code {audit.returncode}")


run_scenario(fail_segment)
