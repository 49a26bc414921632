"""Pauses writers after their stores, restores three sites from snapshots one at a time, and resumes the writers while two sites are down.

CONTROL=1 pauses these two sites instead of restarting them, so no group recovery copies the proposal.
NO_WORKER=1 restarts site 1 at the end, instead of starting the gateways.
"""
import collections
from cluster import *

PATH_COUNT = 24


def run_late_accept(cluster):
    run = cluster.run_command

    def list_node_names(site):
        return [f"node-{site}-0-{member}" for member in range(10)]

    def apply_fault(action, *sites):  # The target site:S would also start a gateway.
        map_concurrently(lambda target: run("dev", action, target), [f"node:{site}/0/{member}" for site in sites for member in range(10)], 20)

    def read_secrets():
        results = map_concurrently(lambda path: run("get", path, must_succeed=False), paths, PATH_COUNT)
        log_message("get:", dict(collections.Counter((result.returncode, result.stdout) for result in results)))
        return dict(zip(paths, results))

    cluster.start_cluster("--sites", "4")
    for site in range(4):
        run("dev", "kill", f"gateway:{site}")
    paths = [f"accounts/{index}" for index in range(PATH_COUNT)]
    map_concurrently(lambda path: run("put", path, "--timeout", "30s", input_bytes=b"acknowledged"), paths)
    time.sleep(2)
    apply_fault("pause", 1, 2, 3)
    for site in (1, 2, 3):
        for member in range(10):
            directory = cluster.get_data_directory(site, member)
            subprocess.run(["cp", "-a", directory, directory + ".snapshot"], check=True)
    apply_fault("resume", 1, 2, 3)
    cluster.wait_until_healthy()

    run("dev", "slow", "site:0", "--iops", "10")
    def start_paused_writer(index):
        writer = subprocess.Popen([cluster.binary, "put", paths[index], "--timeout", "10m", "--dir", cluster.directory],
                                  stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.child_processes.append(writer)
        writer.stdin.write(b"late")
        writer.stdin.close()
        time.sleep(0.15 + 0.02 * index)
        writer.send_signal(signal.SIGSTOP)
        return writer
    writers = map_concurrently(start_paused_writer, range(PATH_COUNT), 2)
    run("dev", "heal")
    time.sleep(2)
    results = read_secrets()
    # Only the paths whose second put has had no effect count.
    paths = [path for path in paths if results[path].stdout == b"acknowledged"]

    for site in (1, 2, 3):
        apply_fault("kill", site)
        for member in range(10):
            directory = cluster.get_data_directory(site, member)
            shutil.rmtree(directory)
            os.rename(directory + ".snapshot", directory)
        apply_fault("restart", site)
        log_message(f"site {site} restored; healthy:", cluster.wait_until_healthy(8, False))
    results = read_secrets()
    paths = [path for path in paths if results[path].stdout == b"acknowledged"]
    if not paths:
        raise SetupError("no writer was paused before its accept")

    apply_fault("pause" if IS_CONTROL else "kill", 2, 3)
    for writer in writers:
        writer.send_signal(signal.SIGCONT)
    time.sleep(5)
    log_message("exit codes of the writers:", dict(collections.Counter(writer.poll() for writer in writers)))
    for writer in writers:
        writer.kill()
    apply_fault("resume" if IS_CONTROL else "restart", 2, 3)
    if os.environ.get("NO_WORKER") == "1":
        apply_fault("kill", 1)
        apply_fault("restart", 1)
        time.sleep(15)
    else:
        time.sleep(10)
        read_secrets()
        run("dev", "up")  # Starts the gateways.
        time.sleep(10)
    results = read_secrets()
    lost_paths = [path for path in paths if results[path].returncode != 0]
    if lost_paths:
        print(results[lost_paths[0]].stderr.decode(), cluster.get_status_text())
        run("dev", "down")
        share_counts = [cluster.count_shares_on_disks(site) for site in range(4)]
        log_message("shares by site:", {path: [counts.get(path, 0) for counts in share_counts] for path in lost_paths})
    return not lost_paths, f"expected: all {len(paths)} secrets stay readable; actual: {len(lost_paths)} are unreadable"


run_scenario(run_late_accept)
