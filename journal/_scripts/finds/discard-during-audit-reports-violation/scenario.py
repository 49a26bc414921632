"""The collector's disk runs short while `audit` reads its logs. Needs root for tmpfs."""
import glob
import os
import re
import subprocess
import threading
import time

from cluster import log_message, run_scenario, wait_until

ATTEMPT_COUNT, WORKER_COUNT, FREE_BYTES = 1, 24, 2500 << 10


def audit_during_discard(cluster, is_control):
    cluster.start_cluster()
    directory = cluster.directory + "/data/collector-0"
    cluster.run_command("dev", "kill", "collector")
    cluster.mount_tmpfs(directory, 128)
    cluster.run_command("dev", "restart", "collector")
    stop_event, violation_count = threading.Event(), 0

    def put_until_stopped(worker_index):
        while not stop_event.wait(0.08):
            cluster.put_secret(f"accounts/{worker_index}", "value", worker_index % 5)

    def list_snapshots():
        return glob.glob(directory + "/audit-state/snapshot-*")

    def start_audit():
        return subprocess.Popen([cluster.binary, "audit", "--dir", cluster.directory, "--logs", directory],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for worker_index in range(WORKER_COUNT):
        threading.Thread(target=put_until_stopped, args=(worker_index,), daemon=True).start()
    for _ in range(ATTEMPT_COUNT):
        time.sleep(8)
        snapshots = list_snapshots()
        wait_until(lambda: list_snapshots() != snapshots, 20, 0.05)
        time.sleep(3.3)  # The next round starts 5 s after the last.
        process = start_audit()
        time.sleep(1.2)
        if not is_control:
            cluster.fill_disk(directory, FREE_BYTES)
        output = process.communicate()[0]
        cluster.free_disk(directory)
        log_message(output[-1500:])
        violation_count += bool(re.search(r"^violated", output, re.MULTILINE))
    stop_event.set()
    print(*[line for line in cluster.read_log("collector-0") if "discarded" in line], sep="\n")
    is_proved = wait_until(lambda: cluster.run_command("audit", "--logs", directory, must_succeed=False).returncode == 0, 40)
    return int(violation_count > 0 or not is_proved), (
        f"expected: no violation, and a proof once the disk has space; actual: {violation_count} of {ATTEMPT_COUNT} "
        f"audits reported a violation; proved: {is_proved}")


run_scenario(audit_during_discard)
