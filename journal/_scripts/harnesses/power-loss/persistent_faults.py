"""Usage: DISK=fuse CRASHFS=FILE persistent_faults.py BINARY FAULT...

Member 0 of site N keeps FAULT N. Member 5 then dies and member 6 restarts. Prints requests and repair progress.
"""
import collections, os, random, sys, time
import disks
from cluster import log_message, map_concurrently, run_scenario


def run_faults(cluster):
    cluster.start_cluster()
    fault_files = []
    for site in range(5):
        cluster.run_command("dev", "kill", f"node:{site}/0/0")
        directory = cluster.get_data_directory(site, 0)
        disks.create_disk(directory)
        cluster.mount_points.append(directory)
        fault_files.append(disks.get_image_path(directory) + ".fault")
        cluster.run_command("dev", "restart", f"node:{site}/0/0")
    cluster.wait_until_healthy()
    paths = [f"secret/{index}" for index in range(500)]
    cluster.put_secrets(paths)
    cluster.wait_until_healthy()

    def send_load():
        reads = map_concurrently(lambda path: cluster.send_request(1, "GET", "data/" + path)[0], random.sample(paths, 32), 16)
        puts = map_concurrently(lambda index: cluster.send_request(2, "POST", f"data/other/{index}", {"data": {"value": "x" * 30000}})[0], range(32), 16)
        log_message("reads", collections.Counter(reads), "puts", collections.Counter(puts), "list", cluster.send_request(3, "LIST", "metadata/secret/")[0])

    for fault_file, fault in zip(fault_files, sys.argv[2:]):
        open(fault_file, "w").write(fault)
    for _ in range(4):
        time.sleep(1)
        send_load()
    for site in range(5):
        cluster.run_command("dev", "kill", f"node:{site}/0/5")
        cluster.run_command("dev", "kill", f"node:{site}/0/6")
        cluster.run_command("dev", "restart", f"node:{site}/0/6")
    for _ in range(4):
        time.sleep(15)
        send_load()
        log_message(cluster.get_status_text())
    for fault_file in fault_files:
        open(fault_file, "w").close()
    time.sleep(1)
    cluster.run_command("dev", "up", "--timeout", "40s", must_succeed=False)
    is_healthy = cluster.wait_until_healthy(40, False)
    log_message(cluster.get_status_text())
    unreadable_paths = cluster.list_unreadable_paths(paths)
    return is_healthy and not unreadable_paths, f"expected: healthy, 0 unreadable paths; actual: {is_healthy=}, {len(unreadable_paths)}"


run_scenario(run_faults)
