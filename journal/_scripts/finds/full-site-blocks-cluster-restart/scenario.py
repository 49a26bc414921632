"""Restarts sites 0 to 3 while site 4 runs and serves reads, with 5 full disks. Needs root for tmpfs."""
import os
import time

from cluster import SetupError, log_message, map_concurrently, run_scenario, wait_until

FULL_SITE = 4
FULL_MEMBERS = range(5, 10)
RESTARTED_SITES = [int(site) for site in os.environ.get("RESTARTED_SITES", "0,1,2,3").split(",")]
RECOVERY_TIMEOUT_SECONDS = int(os.environ.get("RECOVERY_TIMEOUT_SECONDS", "40"))


def count_recovered_groups(cluster):
    return sum(sum(bool(node and node.get("is_caught_up")) for node in group["nodes"]) >= 7
               for group in cluster.get_status().get("groups", []) if group["id"] in RESTARTED_SITES)


def count_successful_reads(cluster, secrets):
    def read_secret(path):
        result = cluster.run_command("get", path, "--timeout", "4s", must_succeed=False)
        return result.returncode == 0 and secrets[path] in result.stdout
    return sum(map_concurrently(read_secret, secrets, 10))


def exhaust_preallocated_space(cluster):
    for batch_index in range(100):
        cluster.put_secrets({f"load/{batch_index}/{index}": os.urandom(2000).hex() for index in range(20)})
        if all(any("disk is full" in line for line in cluster.read_log(f"node-{FULL_SITE}-0-{member}")) for member in FULL_MEMBERS):
            return
    raise SetupError("the stores did not report a full disk")


def restart_beside_full_site(cluster, is_control):
    cluster.start_cluster()
    directories = [cluster.get_data_directory(FULL_SITE, member) for member in FULL_MEMBERS]
    cluster.run_command("dev", "kill", f"site:{FULL_SITE}")
    for directory in directories:
        cluster.mount_tmpfs(directory, 64)
    cluster.run_command("dev", "restart", f"site:{FULL_SITE}")
    cluster.wait_until_healthy()
    secrets = {f"accounts/{index}": os.urandom(128).hex() for index in range(10)}
    cluster.put_secrets(secrets)
    if not is_control:
        for directory in directories:
            cluster.fill_disk(directory)
        exhaust_preallocated_space(cluster)
    log_message("successful reads before the restart:", count_successful_reads(cluster, secrets))
    for action in ("kill", "restart"):
        for site in RESTARTED_SITES:
            cluster.run_command("dev", action, f"site:{site}")
    wait_until(lambda: count_recovered_groups(cluster) == len(RESTARTED_SITES), RECOVERY_TIMEOUT_SECONDS)
    recovered_count, read_count = count_recovered_groups(cluster), count_successful_reads(cluster, secrets)
    print(cluster.run_command("status", must_succeed=False).stdout)
    for directory in directories:
        cluster.free_disk(directory)
    start_time = time.monotonic()
    has_recovered = wait_until(lambda: count_recovered_groups(cluster) == len(RESTARTED_SITES), 30)
    log_message(f"with free disks, all groups serve: {has_recovered}, after {time.monotonic() - start_time:.0f} s")
    return int(recovered_count < len(RESTARTED_SITES)), (
        f"expected: with 50 of 50 nodes running, {len(RESTARTED_SITES)} restarted groups recover; "
        f"actual: {recovered_count} recover, {read_count} of {len(secrets)} reads succeed")


run_scenario(restart_beside_full_site)
