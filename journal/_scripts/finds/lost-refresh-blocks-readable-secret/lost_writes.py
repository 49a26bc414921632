"""Leaves writes that sites 0 and 1 have accepted, and that have items only in site 0."""
from cluster import *


def list_nodes(*sites):
    return [f"node-{site}-0-{member}" for site in sites for member in range(10)]


def signal_sites(cluster, signal_number, *sites):
    for name in list_nodes(*sites):
        os.kill(cluster.get_process_id(name), signal_number)


def get_store_time(cluster, site, member):
    """Returns the latest modification time of the store's files of a node."""
    return max(os.stat(path).st_mtime_ns for path in glob.glob(cluster.get_data_directory(site, member) + "/segment-*"))


def interrupt_write(cluster, arguments, path):
    """Starts a command, and kills it once site 0 has accepted its proposal, while sites 2 and 3 still sync that."""
    member = cluster.get_positions(path, 0)[0]
    store_time = get_store_time(cluster, 0, member)
    writer = subprocess.Popen([cluster.binary, *arguments, "--dir", cluster.directory], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    cluster.child_processes.append(writer)
    writer.stdin.write(b"late")
    writer.stdin.close()
    while wait_until(lambda: get_store_time(cluster, 0, member) != store_time, 10, 0.005) and writer.poll() is None:
        time.sleep(0.05)
        writer.send_signal(signal.SIGSTOP)
        store_time = get_store_time(cluster, 0, member)
        with tempfile.TemporaryDirectory() as copy_directory:
            subprocess.run(["cp", "-a", cluster.get_data_directory(0, member) + "/.", copy_directory])
            result = subprocess.run([cluster.binary, "recover", "--key", f"{cluster.directory}/keys", "--writer-keys", f"{cluster.directory}/keys/writer.keys",
                                     "--path", path, copy_directory], capture_output=True, text=True)
        if re.search("committed version 1|version 2", result.stderr):
            writer.kill()
            return
        writer.send_signal(signal.SIGCONT)
    raise SetupError(f"no accept of {arguments} was observed")


def create_snapshots(cluster, site_1_members):
    """Copies the disks of sites 2 and 3 and of site_1_members, stops the workers, and slows the disks of sites 2 and 3."""
    directories = [cluster.get_data_directory(site, member) for site, members in ((1, site_1_members), (2, range(10)), (3, range(10))) for member in members]
    signal_sites(cluster, signal.SIGSTOP, 1, 2, 3)
    map_concurrently(lambda directory: subprocess.run(["cp", "-a", directory, directory + ".snapshot"], check=True), directories)
    signal_sites(cluster, signal.SIGCONT, 1, 2, 3)
    cluster.wait_until_healthy(20, False)
    for site in range(4):
        cluster.run_command("dev", "kill", f"gateway:{site}")
    for site in (2, 3):
        cluster.run_command("dev", "slow", f"site:{site}", "--iops", "12")
    return directories


def restore_snapshots(cluster, directories):
    signal_sites(cluster, signal.SIGKILL, 1, 2, 3)
    time.sleep(1)
    for directory in directories:
        shutil.rmtree(directory)
        os.rename(directory + ".snapshot", directory)
    cluster.run_command("dev", "up", "--timeout", "30s", must_succeed=False)
    time.sleep(25)  # A worker resolves an abandoned proposal within 24 s.


def show_command(cluster, *arguments, **options):
    started_at = time.monotonic()
    result = cluster.run_command(*arguments, must_succeed=False, **options)
    log_message(*arguments, f"-> {result.returncode} in {time.monotonic() - started_at:.1f} s:", (result.stdout + result.stderr).decode()[-1100:])
    return result
