"""The log of a gateway cannot reach the collector for a time, while the logs of the nodes do. Needs root for tmpfs."""
import os
import re
import shutil
import subprocess
import time

from cluster import log_message, map_concurrently, run_scenario, wait_until

DISK_MEBIBYTES, PUTS_PER_SECOND, LOAD_SECONDS, RECOVERY_TIMEOUT_SECONDS = 14, 50, 60, 45


def describe_collector(cluster):
    lines = cluster.run_command("status", must_succeed=False).stdout.splitlines()
    return "; ".join(line[:300] for line in lines if line.startswith("collector") or "await shipping" in line)


def delay_gateway_log(cluster, is_control):
    cluster.start_cluster("--sites", "4")
    directory, config_file = cluster.directory + "/data/collector-0", cluster.directory + "/config/gateway-0.toml"
    cluster.run_command("dev", "kill", "collector")
    cluster.mount_tmpfs(directory, DISK_MEBIBYTES)
    cluster.run_command("dev", "restart", "collector")
    wait_until(lambda: "proved until" in describe_collector(cluster), 30)
    with open(config_file) as file:
        settings = file.read()
    host, port = re.search(r"collector_addresses = \[.(.*):(\d+)", settings).groups()

    def configure_gateway(collector_port):
        with open(config_file, "w") as file:
            file.write(settings.replace(f"{host}:{port}", f"{host}:{collector_port}"))
        cluster.run_command("dev", "restart", "gateway:0")

    def log_usage(label):
        sizes = subprocess.run(["du", "-sk", "logs", "audit-state"], cwd=directory, capture_output=True, text=True).stdout.split()
        log_message(label, f"{shutil.disk_usage(directory).free >> 10} KiB free; KiB used:", *sizes, describe_collector(cluster))
    configure_gateway(port if is_control else int(port) + 1)  # Nothing listens on that port of this cluster's address.
    start_time = time.monotonic()

    def put_at_fixed_rate(worker_index):
        for index in range(worker_index, PUTS_PER_SECOND * LOAD_SECONDS, 8):
            time.sleep(max(0, start_time + index / PUTS_PER_SECOND - time.monotonic()))
            cluster.put_secret(f"accounts/{index % 40}", os.urandom(128).hex())
            if index % 1000 == 999:
                log_usage("under load:")
    map_concurrently(put_at_fixed_rate, range(8))
    load_end_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
    configure_gateway(port)
    is_recovered = wait_until(lambda: any(collector.get("is_proved") and collector.get("audited_until", "") > load_end_time
                                          for collector in cluster.get_status().get("collectors", [])), RECOVERY_TIMEOUT_SECONDS, 3)
    log_usage("after the fault:")
    print(*[line[:400] for line in cluster.read_log("collector-0")[-2:] + cluster.read_log("gateway-0")[-2:]], sep="\n")
    return int(not is_recovered), f"expected: the proof resumes within {RECOVERY_TIMEOUT_SECONDS} s; actual: {describe_collector(cluster)}"


run_scenario(delay_gateway_log)
