"""New script: every read of one node's segment fails for good. Needs strace and root."""
import glob
import os
import subprocess
import time

from cluster import log_message, map_concurrently, run_scenario, wait_until


def fail_segment(cluster, _):
    cluster.start_cluster("--sites", "4")
    secrets = {f"accounts/{index}": os.urandom(1000).hex() for index in range(40)}
    cluster.put_secrets(secrets)
    cluster.wait_until_healthy()
    time.sleep(5)

    def get_node():
        return cluster.get_status()["groups"][0]["nodes"][4] or {}
    item_count, (segment,) = get_node()["items"], glob.glob(cluster.get_data_directory(0, 4) + "/segment-*.log")
    cluster.child_processes.append(subprocess.Popen(
        ["strace", "-f", "-qq", "-o", os.devnull, "-P", segment, "-e", "trace=pread64,preadv2",
         "-e", "inject=pread64,preadv2:error=EIO", "-p", str(cluster.get_process_id("node-0-0-4"))]))
    time.sleep(2)
    start_time = time.monotonic()
    map_concurrently(cluster.get_secret, secrets)
    is_repaired = wait_until(lambda: get_node().get("rebuilt_items", 0) >= item_count - 2 and not get_node().get("storage_problem"), 120, 2)
    log_message(f"after {time.monotonic() - start_time:.0f} s", *cluster.read_log("node-0-0-4")[-5:], get_node())
    is_healthy = cluster.wait_until_healthy(30, must_succeed=False).returncode == 0
    audit = cluster.run_command("audit", must_succeed=False)
    return int(not (is_repaired and is_healthy and audit.returncode == 0)), f"expected: {item_count} items are rebuilt; actual: {bool(is_repaired)}, healthy {is_healthy}, audit exit code {audit.returncode}"


run_scenario(fail_segment)
