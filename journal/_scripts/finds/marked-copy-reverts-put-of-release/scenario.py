"""RELEASED_BINARY acknowledges puts without their commits. Site 3 is down, so site 4 takes its stripes.

Sites 1 and 2 return from snapshots at the upgrade. Later, site 4 loses its disks.

CONTROL=1 gives the commits time to arrive. REBUILD=1 runs `rebuild` before site 4 loses its disks.
"""
import collections
from cluster import *

PATH_COUNT = 10


def run_upgrade(cluster):
    run = cluster.run_command

    def apply_fault(action, *sites):  # The target site:S would also start a gateway.
        map_concurrently(lambda target: run("dev", action, target), [f"node:{site}/0/{member}" for site in sites for member in range(10)], 20)

    def kill_gateways():
        for site in range(5):
            os.kill(cluster.get_process_id(f"gateway-{site}"), signal.SIGKILL)

    def restore_snapshots(site):
        for member in range(10):
            directory = cluster.get_data_directory(site, member)
            shutil.rmtree(directory)
            os.rename(directory + ".snapshot", directory)

    new_binary, cluster.binary = cluster.binary, os.environ["RELEASED_BINARY"]
    cluster.start_cluster("--sites", "5")
    paths = [path for path in (f"accounts/{index}" for index in range(999)) if 4 not in cluster.get_primary_groups(path)][:PATH_COUNT]
    cluster.put_secrets(paths, value="first")
    time.sleep(2)
    apply_fault("pause", 1, 2)
    for site in (1, 2):
        for member in range(10):
            directory = cluster.get_data_directory(site, member)
            subprocess.run(["cp", "-a", directory, directory + ".snapshot"], check=True)
    apply_fault("resume", 1, 2)
    cluster.wait_until_healthy()
    apply_fault("kill", 3)
    time.sleep(4)
    def put_and_kill_gateway(site):
        """Returns the paths whose put was acknowledged. The gateway dies within its commit delay of 100 ms."""
        process_id, own_paths = cluster.get_process_id(f"gateway-{site}"), paths[site::5]
        cluster.send_request(site, "GET", "data/" + own_paths[0])
        own_paths = [path for path in own_paths if cluster.send_request(site, "POST", "data/" + path, {"data": {"value": "second"}})[0] == 200]
        time.sleep(1 if IS_CONTROL else 0)
        os.kill(process_id, signal.SIGKILL)
        return own_paths
    paths = [path for site in range(5) for path in put_and_kill_gateway(site)]
    if not paths:
        raise SetupError("no second put was acknowledged")
    run("dev", "down")

    restore_snapshots(1)
    restore_snapshots(2)
    cluster.binary = new_binary
    started_at = time.monotonic()
    cluster.start_cluster()
    kill_gateways()
    log_message(f"the upgrade took {time.monotonic() - started_at:.1f} s")
    time.sleep(15)
    log_message("status after the upgrade:", cluster.get_status_text())
    if os.environ.get("REBUILD") == "1":
        result = run("rebuild", "--allow-unverified", "--stall-timeout", "20s", must_succeed=False)
        log_message("rebuild:", result.returncode, (result.stdout + result.stderr).decode()[-2500:], cluster.get_status_text())

    map_concurrently(lambda member: run("dev", "kill", "--wipe", f"node:4/0/{member}"), range(10))
    apply_fault("restart", 4)
    time.sleep(6)
    results = map_concurrently(lambda path: run("get", path, must_succeed=False), paths, PATH_COUNT)
    log_message("get:", dict(collections.Counter((result.returncode, result.stdout) for result in results)))
    stale_count = sum(result.returncode == 9 or result.returncode == 0 and b"second" not in result.stdout for result in results)
    return not stale_count, f"expected: each of {len(paths)} gets returns the acknowledged version 2 or refuses; actual: {stale_count} return version 1"


run_scenario(run_upgrade)
