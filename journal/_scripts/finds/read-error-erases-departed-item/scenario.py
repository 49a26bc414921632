"""Former holders of a handoff have brief read errors while the primary group cannot confirm. Needs strace and root."""
import glob
import os
import pathlib
import signal
import subprocess
import time

from cluster import SetupError, log_message, run_scenario, wait_until

PRIMARY_SITE, SECRET_SIZE, FAULT_SECONDS = 0, 60000, 20
READ_CALLS = "pread64,preadv2"


def list_segments(cluster, site):
    return glob.glob(cluster.get_data_directory(site, "*") + "/segment-*.log")


def get_used_size(segment):
    with open(segment, "rb") as file:
        return len(file.read().rstrip(b"\0"))


def list_item_segments(cluster, site):
    return [segment for segment in list_segments(cluster, site) if get_used_size(segment) > SECRET_SIZE]


def count_items(cluster, site):
    nodes = cluster.get_status()["groups"][site]["nodes"]
    if not all(nodes):
        raise SetupError(f"a node of site {site} does not answer")
    return sum(node["items"] for node in nodes)


def fail_former_holders(cluster, is_control):
    cluster.start_cluster()
    cluster.wait_until_healthy()
    initial_counts = [count_items(cluster, site) for site in range(5)]
    cluster.run_command("dev", "partition", f"site:{PRIMARY_SITE}")
    for index in range(10):
        initial_counts[1:] = [count_items(cluster, site) for site in range(1, 5)]
        path = f"accounts/{index}"
        if not wait_until(lambda: cluster.run_command("put", path, input_text="x" * SECRET_SIZE, must_succeed=False).returncode == 0, 30):
            raise SetupError("put failed")
        holder_sites = wait_until(lambda: [site for site, group in enumerate(cluster.get_status()["groups"])
                                           if group.get("handed_off_stripes")], 6)
        if holder_sites:
            break
    else:
        raise SetupError("no stripe was handed off")
    (holder_site,) = holder_sites
    item_segments = list_segments(cluster, holder_site)
    cluster.run_command("dev", "restart", f"site:{holder_site}")  # Later register records go to new segments.
    time.sleep(3)
    primary_process_ids = [cluster.get_process_id(f"node-{PRIMARY_SITE}-0-{member}") for member in range(10)]
    cluster.run_command("dev", "heal")
    if not wait_until(lambda: len(list_item_segments(cluster, PRIMARY_SITE)) >= 7, 90, 0.02):
        raise SetupError("the stripe did not return")
    time.sleep(0.45)  # The handoff ends; the former holders ask for the confirmation 1 s later.
    for process_id in primary_process_ids:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(4)
    group = cluster.get_status()["groups"][holder_site]
    kept_count = count_items(cluster, holder_site) - initial_counts[holder_site]
    log_message(f"site {holder_site} keeps {kept_count} items")
    if kept_count != 7 or group.get("handed_off_stripes"):
        raise SetupError("the primary site did not fail between the end of the handoff and the confirmation")
    injection = [] if is_control else ["-e", f"inject={READ_CALLS}:error=EIO"]
    path_options = [option for segment in item_segments for option in ("-P", segment)]
    tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", f"{cluster.root_directory}/trace-{member}", *path_options, "-e", f"trace={READ_CALLS}", *injection,
                                 "-p", str(cluster.get_process_id(f"node-{holder_site}-0-{member}"))]) for member in range(10)]
    cluster.child_processes += tracers
    time.sleep(FAULT_SECONDS)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    error_counts = [pathlib.Path(f"{cluster.root_directory}/trace-{member}").read_text().count("INJECTED") for member in range(10)]
    log_message("failed reads by member:", error_counts, "; remaining segments:", sum(map(os.path.exists, item_segments)))
    if not is_control and not any(error_counts):
        raise SetupError("no read of an item failed")
    time.sleep(8)
    log_message("stripes handed off:", cluster.get_status()["groups"][holder_site]["handed_off_stripes"])
    final_count = count_items(cluster, holder_site) - initial_counts[holder_site]
    return int(final_count < 7), f"expected: the former holders keep 7 items while the primary site is down; actual: {final_count}"


run_scenario(fail_former_holders)
