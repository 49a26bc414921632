"""Stores 16,600 secrets in 4 sites, fills the nodes' disks, and then lists and exports. Needs root for tmpfs.

CONTROL=1 fills no disk.
"""
import glob
import hashlib
import itertools
import shutil
import subprocess
import time

from cluster import IS_CONTROL, SetupError, log_message, map_concurrently, run_scenario

PUTS_PER_SECOND = 280
PATHS = ["accounts/" + hashlib.sha256(str(index).encode()).hexdigest() + "/recovery" for index in range(16600)]


def list_full_cluster(cluster):
    def put_paths(paths):
        start_time = time.monotonic()

        def put_path(index):
            time.sleep(max(0, start_time + index / PUTS_PER_SECOND - time.monotonic()))
            if not any(cluster.send_request(index % 4, "POST", "data/" + paths[index], {"data": {"value": "x"}})[0] == 200 for _ in range(5)):
                raise SetupError(f"the put of {paths[index]} failed")
        map_concurrently(put_path, range(len(paths)), 16)

    def run_logged(*arguments):
        result = cluster.run_command(*arguments, must_succeed=False)
        log_message(arguments[0], "exited with", result.returncode, "and", len(result.stdout.splitlines()), "lines", result.stderr.decode()[-260:].strip())
        return result.returncode
    cluster.start_cluster("--sites", "4")
    cluster.run_command("dev", "down")
    for site, member in itertools.product(range(4), range(10)):
        cluster.mount_tmpfs(cluster.get_data_directory(site, member), 300)
    cluster.run_command("dev", "up")
    cluster.wait_until_healthy()
    cluster.put_secrets(["small/secret"])
    for paths in (PATHS[:12500], PATHS[12500:12600]):
        put_paths(paths)
        for sites in ((0, 1), (2, 3)):  # Each node must serve a listing, which sorts its pending paths into a run.
            for site in sites:
                cluster.run_command("dev", "partition", f"site:{site}")
            map_concurrently(lambda _: cluster.run_command("list", "--limit", "10", "accounts/"), range(8))
            cluster.run_command("dev", "heal")
            cluster.wait_until_healthy()
    put_paths(PATHS[12600:])
    if not IS_CONTROL:
        for directory in cluster.mount_points:
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used + (1 << 20)}", directory], check=True)
            cluster.fill_disk(directory)
    log_message("available KiB:", sorted(shutil.disk_usage(directory).free >> 10 for directory in cluster.mount_points))
    for delay_seconds in [1] * 8 + [35]:
        for _ in range(delay_seconds):
            time.sleep(1)
            if not IS_CONTROL:  # The file keeps growing, like a log.
                map_concurrently(cluster.fill_disk, cluster.mount_points)
        list_exit_code = run_logged("list", "--limit", "10", "accounts/")
    recipient = subprocess.run([cluster.binary, "backup-key", cluster.directory + "/backup.key"], capture_output=True, text=True, check=True).stdout.strip()
    run_logged("export", cluster.directory + "/backup.age", "--recipient", recipient, "--skip-unreadable", "--retry-timeout", "5s", "--prefix", "small")
    unreadable_count = len(cluster.list_unreadable_paths(PATHS[::100]))
    failures = [line for name in glob.glob(cluster.directory + "/logs/node-*.log") for line in open(name) if "path index failed" in line]
    log_message(len(failures), "index failures:", failures[-1:])
    log_message("available KiB:", sorted(shutil.disk_usage(directory).free >> 10 for directory in cluster.mount_points))
    return list_exit_code == 0, f"expected: list exits with 0; actual: exit code {list_exit_code}, while {unreadable_count} of 166 reads fail"


run_scenario(list_full_cluster)
