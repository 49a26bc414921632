"""A burst of writes exceeds the collector's disk, which is large enough for the state. Needs root for tmpfs."""
import os
import shutil
import subprocess
import threading
import time

from cluster import log_message, map_concurrently, run_scenario, wait_until

DISK_MEBIBYTES, PUTS_PER_SECOND = int(os.environ.get("DISK_MEBIBYTES", 48)), 200
LOAD_SECONDS, RECOVERY_TIMEOUT_SECONDS, WORKER_COUNT = 110, 150, 64


def overflow_collector(cluster, is_control):
    cluster.start_cluster()
    directory = cluster.directory + "/data/collector-0"
    cluster.run_command("dev", "kill", "collector")
    cluster.mount_tmpfs(directory, DISK_MEBIBYTES * (10 if is_control else 1))
    cluster.run_command("dev", "restart", "collector")
    start_time = time.monotonic()

    def put_at_fixed_rate(worker_index):
        for index in range(worker_index, PUTS_PER_SECOND * LOAD_SECONDS, WORKER_COUNT):
            time.sleep(max(0, start_time + index / PUTS_PER_SECOND - time.monotonic()))
            cluster.put_secret(f"accounts/{index}", os.urandom(128).hex())
    if not is_control:
        for delay_seconds in (70, 95):
            threading.Timer(delay_seconds, lambda: [cluster.run_command("dev", verb, "collector") for verb in ("kill", "restart")]).start()
    map_concurrently(put_at_fixed_rate, range(WORKER_COUNT), WORKER_COUNT)
    load_end_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())

    def has_caught_up():
        collector = cluster.get_status().get("collectors", [{}])[0]
        log_message(shutil.disk_usage(directory).free, collector)
        return collector.get("is_proved") and collector.get("audited_until", "") > load_end_time
    is_recovered = wait_until(has_caught_up, RECOVERY_TIMEOUT_SECONDS, 10)
    print(*cluster.read_log("collector-0")[-8:], sep="\n")
    print(subprocess.run(["du", "-ak", "-t400k", "."], cwd=directory, capture_output=True, text=True).stdout)
    is_recovered = is_recovered and cluster.run_command("audit", must_succeed=False).returncode == 0
    return int(not is_recovered), f"expected: the audit proves the burst within {RECOVERY_TIMEOUT_SECONDS} s; actual: {bool(is_recovered)}"


run_scenario(overflow_collector)
