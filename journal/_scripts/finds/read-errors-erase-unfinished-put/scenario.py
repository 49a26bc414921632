"""Kills a writer during puts, reads them, and then fails the disk reads of three sites for 3 s. Needs strace and root.

CONTROL=1 attaches strace without the injection.
"""
import os, signal, subprocess, threading, time

from cluster import IS_CONTROL, SetupError, log_message, map_concurrently, run_scenario, wait_until

PATH_COUNT, FAULTY_SITES, FAULT_SECONDS, READ_CALLS = 4, [1, 2, 3], 3, "pread64,preadv2"


def is_traced(process_id):
    return "TracerPid:\t0" not in open(f"/proc/{process_id}/status").read()


def read_value(cluster, path):
    status, body, _ = cluster.send_request(0, "GET", "data/" + path)
    return body["data"]["data"]["value"] if status == 200 else f"{status} {body}"


def start_puts(cluster, paths, value):
    writers = [threading.Thread(target=cluster.send_request, args=(1, "POST", "data/" + path, {"data": {"value": value}})) for path in paths]
    for writer in writers:
        writer.start()
    return writers


def interrupt_puts(cluster, paths):
    """Kills gateway 1 in the middle of its puts of paths, while slow disks delay the replies to their accepts."""
    for site in range(4):
        cluster.run_command("dev", "slow", f"site:{site}", "--iops", "20")
    for _ in range(2):
        started_at = time.monotonic()
        for writer in start_puts(cluster, paths, "old"):
            writer.join()
        put_seconds = time.monotonic() - started_at
        time.sleep(2)
    process_id = cluster.get_process_id("gateway-1")
    start_puts(cluster, paths, "new")
    time.sleep(put_seconds * 0.47)
    os.kill(process_id, signal.SIGKILL)
    log_message(f"a put takes {put_seconds:.1f} s")
    cluster.run_command("dev", "heal")


def fail_reads_after_interrupted_puts(cluster):
    cluster.start_cluster("--sites", "4")
    paths = [f"accounts/{index}" for index in range(PATH_COUNT)]
    cluster.put_secrets(paths, gateway_index=1)
    interrupt_puts(cluster, paths)
    read_paths = [path for path, value in zip(paths, map_concurrently(lambda path: read_value(cluster, path), paths, 12)) if value == "new"]
    if not read_paths:
        raise SetupError("no read returned a new value")
    process_ids = [cluster.get_process_id(f"node-{site}-0-{member}") for site in FAULTY_SITES for member in range(10)]
    injection = [] if IS_CONTROL else ["-e", f"inject={READ_CALLS}:error=EIO"]
    tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={READ_CALLS}", *injection, "-p", str(process_id)])
               for process_id in process_ids]
    cluster.child_processes += tracers
    if not wait_until(lambda: all(map(is_traced, process_ids)), 20, 0.02):
        raise SetupError("strace did not attach")
    time.sleep(0.1)
    # Any ballot does, such as the one that a worker runs after 4 s. This one changes only the metadata.
    for path in read_paths:
        threading.Thread(target=cluster.send_request, args=(0, "POST", "metadata/" + path, {"custom_metadata": {"owner": "a"}})).start()
    time.sleep(FAULT_SECONDS)
    for tracer in tracers:
        tracer.terminate()
    for tracer in tracers:
        tracer.wait()
    cluster.run_command("dev", "up")
    for _ in range(3):
        time.sleep(10)
        values = dict(zip(read_paths, map_concurrently(lambda path: read_value(cluster, path), read_paths, 12)))
        if not (failed_paths := [path for path in read_paths if values[path] != "new"]):
            break
    if failed_paths:
        log_message(failed_paths[0], values[failed_paths[0]])
    return not failed_paths, (f"expected: all {len(read_paths)} values that a read returned stay readable after the read errors; "
                              f"actual: {len(failed_paths)} are lost")


run_scenario(fail_reads_after_interrupted_puts)
