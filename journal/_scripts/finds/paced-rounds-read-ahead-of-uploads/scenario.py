"""Measures how a collector behind a slow link drains a backlog. Needs root, and a network namespace of its own."""
import os
import subprocess
import time

from cluster import map_concurrently, run_scenario

PUTS_PER_SECOND, LOAD_SECONDS, WORKER_COUNT = 200, 100, 64


def drain_backlog(cluster, _):
    cluster.start_cluster()
    address = cluster.get_status()["collectors"][0]["address"].split(":")[0]
    cluster.run_command("dev", "kill", "collector")
    cluster.mount_tmpfs(cluster.directory + "/data/collector-0", 2048)
    start_time = time.monotonic()

    def put_at_fixed_rate(worker_index):
        for index in range(worker_index, PUTS_PER_SECOND * LOAD_SECONDS, WORKER_COUNT):
            time.sleep(max(0, start_time + index / PUTS_PER_SECOND - time.monotonic()))
            cluster.put_secret(f"accounts/{index}", os.urandom(128).hex())
    map_concurrently(put_at_fixed_rate, range(WORKER_COUNT), WORKER_COUNT)
    load_end_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
    for command in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 20mbit quantum 65536",
                    f"filter add dev lo parent 1: protocol ip u32 match ip dst {address} flowid 1:1"):
        subprocess.run(["tc", *command.split()], check=True)
    cluster.run_command("dev", "restart", "collector")
    start_time, peak_bytes, collector = time.monotonic(), 0, {}
    while collector.get("audited_until", "") <= load_end_time and time.monotonic() - start_time < 150:
        time.sleep(2)
        collector = cluster.get_status().get("collectors", [{}])[0]
        peak_bytes = max(peak_bytes, collector.get("state_bytes", 0))
    with open(f"/proc/{cluster.get_process_id('collector-0')}/io") as file:
        written_bytes = int(file.read().split()[3])
    return 0, f"{time.monotonic() - start_time:.0f} s, peak state {peak_bytes / 1e6:.0f} MB, written {written_bytes / 1e6:.0f} MB, {collector}"


run_scenario(drain_backlog)
