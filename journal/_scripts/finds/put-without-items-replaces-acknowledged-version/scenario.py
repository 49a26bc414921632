"""Sites 0 and 1 accept a put. Sites 2 and 3, and 7 members of site 1, then return from earlier snapshots.

CONTROL=1 leaves site 1 intact, so that the put keeps 8 shares.
"""
from cluster import *

PATHS = [f"secret/{index}" for index in range(12)]


def run_lost_put(cluster):
    run = cluster.run_command

    def apply_fault(action, *sites):
        map_concurrently(lambda target: run("dev", action, target), [f"node:{site}/0/{member}" for site in sites for member in range(10)], 20)

    def start_paused_writer(index):
        writer = subprocess.Popen([cluster.binary, "put", PATHS[index], "--timeout", "10m", "--dir", cluster.directory],
                                  stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.child_processes.append(writer)
        writer.stdin.write(b"late")
        writer.stdin.close()
        time.sleep(0.25 + 0.06 * index)
        writer.send_signal(signal.SIGSTOP)
        return writer

    def recover_secret(path, *options):
        return subprocess.run([cluster.binary, "recover", "--key", f"{cluster.directory}/keys", "--writer-keys", f"{cluster.directory}/keys/writer.keys",
                               "--path", path, *options, *glob.glob(f"{cluster.directory}/data/node-*")], capture_output=True, text=True)

    cluster.start_cluster("--sites", "4")
    for site in range(4):
        run("dev", "kill", f"gateway:{site}")
    map_concurrently(lambda path: run("put", path, "--timeout", "30s", input_bytes=b"acknowledged"), PATHS)
    directories = [cluster.get_data_directory(site, member) for site, member_count in ((1, 0 if IS_CONTROL else 7), (2, 10), (3, 10)) for member in range(member_count)]
    apply_fault("pause", 1, 2, 3)
    for directory in directories:
        subprocess.run(["cp", "-a", directory, directory + ".snapshot"], check=True)
    apply_fault("resume", 1, 2, 3)
    cluster.wait_until_healthy(30, False)
    for member in range(10):
        run("dev", "slow", f"node:0/0/{member}", "--iops", "6")
    writers = map_concurrently(start_paused_writer, range(len(PATHS)), 3)
    run("dev", "heal")
    time.sleep(2)
    apply_fault("pause", 2, 3)
    for writer in writers:
        writer.send_signal(signal.SIGCONT)
    time.sleep(2)
    paths = [path for path, writer in zip(PATHS, writers) if writer.poll() != 0]
    for writer in writers:
        writer.kill()
    apply_fault("kill", 1, 2, 3)
    for directory in directories:
        shutil.rmtree(directory)
        os.rename(directory + ".snapshot", directory)
    apply_fault("restart", 1, 2, 3)
    time.sleep(15)
    results = map_concurrently(lambda path: run("get", path, "--timeout", "10s", must_succeed=False), paths, len(PATHS))
    refused_paths = [path for path, result in zip(paths, results) if result.returncode != 0]
    log_message("refused:", refused_paths, cluster.get_status_text())
    if IS_CONTROL:
        return not refused_paths, f"expected: no refused read; actual: {refused_paths}"
    if not refused_paths:
        raise SetupError("no put was accepted by two sites")

    apply_fault("kill", 0, 1, 2, 3)
    replaced_paths = []
    for path in refused_paths:
        match = re.search(r"committed version 1 is .*?([0-9a-f]{32})", recover_secret(path).stderr)
        if not match or recover_secret(path, "--write-id", match[1]).stdout != "acknowledged":
            replaced_paths.append(path)
    apply_fault("restart", 0, 1, 2, 3)
    for path in refused_paths:
        if not wait_until(lambda: run("put", path, input_bytes=b"acknowledged", must_succeed=False).returncode == 0, 60):
            return False, f"expected: a put replaces {path}; actual: it is refused"
    is_healthy = cluster.wait_until_healthy(60, False)
    return not replaced_paths and is_healthy, (f"expected: version 1 of {len(refused_paths)} refused paths stays committed, and puts heal them; "
                                               f"actual: replaced {replaced_paths}, healthy {is_healthy}")


run_scenario(run_lost_put)
