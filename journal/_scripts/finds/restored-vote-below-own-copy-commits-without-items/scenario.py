"""Only site 0 accepts two interrupted puts of each path, and then returns from a snapshot between them.

CONTROL=1 restarts site 0 with its current disks instead.
"""
import collections
from cluster import *

PATH_COUNT = 36


def run_restored_vote(cluster):
    run = cluster.run_command

    def apply_fault(action, *sites):  # The target site:S would also start a gateway.
        map_concurrently(lambda target: run("dev", action, target), [f"node:{site}/0/{member}" for site in sites for member in range(10)], 20)

    def take_snapshots(*sites):
        apply_fault("pause", *sites)
        for directory in [cluster.get_data_directory(site, member) for site in sites for member in range(10)]:
            subprocess.run(["cp", "-a", directory, directory + ".snapshot"], check=True)
        apply_fault("resume", *sites)
        cluster.wait_until_healthy(10, False)

    def restart_site(site, is_restored=False):
        apply_fault("kill", site)
        for member in range(10 if is_restored else 0):
            directory = cluster.get_data_directory(site, member)
            shutil.rmtree(directory)
            os.rename(directory + ".snapshot", directory)
        apply_fault("restart", site)
        if not wait_until(lambda: "40 of 40 nodes reachable" in cluster.get_status_text(), 30):
            raise SetupError(f"site {site} did not restart")
        cluster.wait_until_healthy(6, False)
        log_message(f"site {site} restarted; is_restored={is_restored}")

    def start_paused_writers(value):
        def start_writer(index):
            writer = subprocess.Popen([cluster.binary, "put", paths[index], "--timeout", "10m", "--dir", cluster.directory],
                                      stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            cluster.child_processes.append(writer)
            writer.stdin.write(value)
            writer.stdin.close()
            time.sleep(0.25 + 0.06 * (index % 9))
            writer.send_signal(signal.SIGSTOP)
            return writer
        for member in range(10):
            run("dev", "slow", f"node:0/0/{member}", "--iops", "10")
        writers = map_concurrently(start_writer, range(PATH_COUNT), 3)
        run("dev", "heal")
        time.sleep(2)
        return writers

    def resume_and_kill(writers):
        """Sites 2 and 3 are down meanwhile, and site 1 refuses because its epoch has changed."""
        apply_fault("kill", 2, 3)
        for writer in writers:
            writer.send_signal(signal.SIGCONT)
        time.sleep(4)
        exit_codes = [writer.poll() for writer in writers]
        log_message("exit codes of the writers:", exit_codes)
        if None not in exit_codes:
            raise SetupError("no writer was waiting for its accept")
        for writer in writers:
            writer.kill()
        apply_fault("restart", 2, 3)
        cluster.wait_until_healthy(8, False)
        return {path for path, exit_code in zip(paths, exit_codes) if exit_code == 0}

    def read_secrets():
        results = dict(zip(paths, map_concurrently(lambda path: run("get", path, must_succeed=False), paths, len(paths))))
        log_message("get:", dict(collections.Counter((result.returncode, result.stdout) for result in results.values())))
        return results

    cluster.start_cluster("--sites", "4")
    for site in range(4):
        run("dev", "kill", f"gateway:{site}")
    paths = [f"accounts/{index}" for index in range(PATH_COUNT)]
    map_concurrently(lambda path: run("put", path, "--timeout", "30s", input_bytes=b"acknowledged"), paths)
    time.sleep(1)
    take_snapshots(1, 2, 3)
    writers = start_paused_writers(b"earlier")
    restart_site(1)
    finished_paths = resume_and_kill(writers)
    take_snapshots(0)
    writers = start_paused_writers(b"late")
    for site in (1, 2, 3):
        restart_site(site, is_restored=True)
    finished_paths |= resume_and_kill(writers)
    paths = [path for path in paths if path not in finished_paths]
    restart_site(0, is_restored=not IS_CONTROL)
    restart_site(1)
    read_secrets()
    run("dev", "up")  # Starts the gateways.
    time.sleep(10)
    results = read_secrets()
    failed_paths = [path for path in paths if results[path].returncode != 0]
    for path in failed_paths:
        print(path, results[path].stderr.decode().strip())
    print(cluster.get_status_text())
    if failed_paths:
        run("dev", "down")
        with tempfile.TemporaryDirectory() as output_directory:
            print(subprocess.run([cluster.binary, "recover", "--key", f"{cluster.directory}/keys", "--writer-keys", f"{cluster.directory}/keys/writer.keys", "--all",
                                  "--output", f"{output_directory}/output", *glob.glob(f"{cluster.directory}/data/node-*-0-?")], capture_output=True, text=True).stdout)
    return not failed_paths, f"expected: all {len(paths)} secrets are readable; actual: {len(failed_paths)} are unreadable"


run_scenario(run_restored_vote)
