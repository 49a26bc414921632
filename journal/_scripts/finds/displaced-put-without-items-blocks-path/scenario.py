"""Interrupts a put or delete that only one site accepts, and then runs a late put over it.

Path classes: intact (the earlier put keeps its items), delete (an earlier delete) and lost (the snapshots
precede the items of the earlier put).
EARLIER_SITE is the site that accepts the earlier operations. TWO_RESTARTS=1 restarts site 3 instead of pausing it.
CONTROL=1 omits the earlier puts of the class lost.
FULL_RESTART=1 runs `recover` and restarts all nodes before the first read. WORKERS=1 starts the gateways before it.
"""
import collections
from cluster import *

PATHS_PER_CLASS = 6
EARLIER_SITE = int(os.environ.get("EARLIER_SITE", "1"))


def is_enabled(name):
    return os.environ.get(name) == "1"


def run_late_accept(cluster):
    run = cluster.run_command

    def apply_fault(action, *sites):  # The target site:S would also start a gateway.
        map_concurrently(lambda target: run("dev", action, target), [f"node:{site}/0/{member}" for site in sites for member in range(10)], 20)

    def list_paths(*classes):
        return [f"{name}/{index}" for name in classes for index in range(PATHS_PER_CLASS * (2 if name == "lost" else 1))]

    def read_secrets():
        results = dict(zip(paths, map_concurrently(lambda path: run("get", path, must_succeed=False), paths, len(paths))))
        log_message("get:", dict(collections.Counter((path.split("/")[0], result.returncode, result.stdout) for path, result in results.items())))
        return results

    def start_paused_writers(command, writer_paths, value, slow_sites):
        def start_writer(index):
            writer = subprocess.Popen([cluster.binary, command, writer_paths[index], "--timeout", "10m", "--dir", cluster.directory],
                                      stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            cluster.child_processes.append(writer)
            writer.stdin.write(value)
            writer.stdin.close()
            time.sleep(0.25 + 0.06 * (index % PATHS_PER_CLASS))
            writer.send_signal(signal.SIGSTOP)
            return writer
        for site in slow_sites:
            for member in range(10):
                run("dev", "slow", f"node:{site}/0/{member}", "--iops", "10" if command == "put" else "3")
        writers = map_concurrently(start_writer, range(len(writer_paths)), 3)
        run("dev", "heal")
        time.sleep(2)
        return writers

    def resume_and_kill(writers):
        for writer in writers:
            writer.send_signal(signal.SIGCONT)
        time.sleep(4)
        log_message("exit codes of the writers:", [writer.poll() for writer in writers])
        for writer in writers:
            writer.kill()

    cluster.start_cluster("--sites", "4")
    for site in range(4):
        run("dev", "kill", f"gateway:{site}")
    paths = list_paths("lost", "intact", "delete")
    map_concurrently(lambda path: run("put", path, "--timeout", "30s", input_bytes=b"acknowledged"), paths)
    time.sleep(1)
    writers = start_paused_writers("put", list_paths("intact"), b"earlier", [EARLIER_SITE])
    writers += start_paused_writers("delete", list_paths("delete"), b"", [0, 1])
    apply_fault("pause", 1, 2, 3)
    for site in (1, 2, 3):
        for member in range(10):
            directory = cluster.get_data_directory(site, member)
            subprocess.run(["cp", "-a", directory, directory + ".snapshot"], check=True)
    apply_fault("resume", 1, 2, 3)
    cluster.wait_until_healthy(10, False)
    if not IS_CONTROL:
        writers += start_paused_writers("put", list_paths("lost"), b"earlier", [EARLIER_SITE])
    # The restart starts an epoch, in which this site refuses the earlier puts.
    apply_fault("kill", 1 - EARLIER_SITE)
    apply_fault("restart", 1 - EARLIER_SITE)
    cluster.wait_until_healthy(8, False)
    other_sites = [2, 3]
    apply_fault("kill", *other_sites)
    resume_and_kill(writers)
    apply_fault("restart", *other_sites)
    log_message("healthy:", cluster.wait_until_healthy(15, False))

    writers = start_paused_writers("put", paths, b"late", [0])
    for site in (1, 2, 3):
        apply_fault("kill", site)
        for member in range(10):
            directory = cluster.get_data_directory(site, member)
            shutil.rmtree(directory)
            os.rename(directory + ".snapshot", directory)
        apply_fault("restart", site)
        is_healthy = cluster.wait_until_healthy(6, False)
        log_message(f"site {site} restored; healthy:", is_healthy, "" if is_healthy else cluster.get_status_text())

    apply_fault("kill", 2)
    apply_fault("pause" if not is_enabled("TWO_RESTARTS") else "kill", 3)
    resume_and_kill(writers)
    apply_fault("resume" if not is_enabled("TWO_RESTARTS") else "restart", 3)
    apply_fault("restart", 2)
    time.sleep(8)
    if is_enabled("FULL_RESTART"):
        apply_fault("kill", 0, 1, 2, 3)
        with tempfile.TemporaryDirectory() as output_directory:
            result = subprocess.run([cluster.binary, "recover", "--key", f"{cluster.directory}/keys", "--writer-keys", f"{cluster.directory}/keys/writer.keys",
                                     "--all", "--output", f"{output_directory}/output", *glob.glob(f"{cluster.directory}/data/node-*")], capture_output=True, text=True)
            log_message("recover:", result.returncode, result.stdout, result.stderr[-200:])
        apply_fault("restart", 0, 1, 2, 3)
        time.sleep(10)
    if is_enabled("WORKERS"):
        run("dev", "up")  # Starts the gateways.
        time.sleep(25)
    first_results = read_secrets()
    run("dev", "up")
    time.sleep(int(os.environ.get("SETTLE_SECONDS", "10")))
    results = read_secrets()
    failed_paths = [path for path in paths if results[path].returncode not in ((0, 9) if path.startswith("delete/") else (0,))]
    changed_paths = [path for path in paths if first_results[path].returncode in (0, 9) and first_results[path].stdout != results[path].stdout]
    for path in failed_paths:
        print(path, results[path].stderr.decode().strip())
    print(cluster.get_status_text())
    return not failed_paths and not changed_paths, f"expected: all {len(paths)} secrets are readable and stable; actual: unreadable {failed_paths}, changed {changed_paths}"


run_scenario(run_late_accept)
