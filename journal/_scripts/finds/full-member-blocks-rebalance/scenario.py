"""Adds a group and rebalances while one member's disk is full. Needs root for tmpfs.

CONTROL=1 kills that member instead. DRAIN=1 drains its group instead of adding one.
"""
import os
import time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario

FULL_NODE = "node:0/0/9"


def rebalance_beside_full_member(cluster):
    cluster.start_cluster()
    cluster.run_command("dev", "kill", FULL_NODE)
    directory = cluster.get_data_directory(0, 9)
    cluster.mount_tmpfs(directory, 32)
    cluster.run_command("dev", "restart", FULL_NODE)
    cluster.wait_until_healthy()
    cluster.put_secrets([f"accounts/{index}" for index in range(200)])
    cluster.wait_until_healthy()
    if IS_CONTROL:
        cluster.run_command("dev", "kill", FULL_NODE)
    else:
        for attempt in range(30):
            cluster.fill_disk(directory)
            cluster.put_secrets([f"later/{attempt}/{index}" for index in range(20)], value="x" * 30000)
            if "node 0/9 cannot store items" in cluster.get_status_text():
                break
            time.sleep(0.5)
        else:
            raise SetupError("status does not report the full disk")
    options = ["--drain-group", "0", "--batch-ranges", "1024"] if os.environ.get("DRAIN") == "1" else []
    if not options:
        cluster.run_command("dev", "add-group", "--site", "0")
    result = cluster.run_command("rebalance", *options, "--stall-timeout", "40s", must_succeed=False, timeout_seconds=150)
    error_text = result.stderr.decode()
    log_message(result.stdout.decode(), error_text[-500:], cluster.get_status_text())
    last_line = error_text.splitlines()[-1]
    return result.returncode == 0, f"expected: rebalance ends, as it does beside a dead member; actual: exit code {result.returncode}, {last_line}"


run_scenario(rebalance_beside_full_member)
