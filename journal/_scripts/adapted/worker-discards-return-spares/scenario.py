"""Site 0 returns from an outage, and one member has a full disk. Needs root for tmpfs.

CONTROL=1 does not fill the disk. DEAD=1 leaves that member stopped.
"""
import os, time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario, wait_until

FULL_MEMBER = 9
IS_MEMBER_DEAD = os.environ.get("DEAD") == "1"
IS_DISK_FULL = not IS_CONTROL and not IS_MEMBER_DEAD
RETURN_TIMEOUT_SECONDS = int(os.environ.get("RETURN_TIMEOUT_SECONDS", "60"))


def return_to_full_disk(cluster):
    def count_handoffs():
        return cluster.get_status()["handed_off_stripes"]
    cluster.start_cluster()
    cluster.run_command("dev", "kill", "site:0")
    directory = cluster.get_data_directory(0, FULL_MEMBER)
    cluster.mount_tmpfs(directory, 16)
    # The first puts can use all 3 spares of site 0 before the gateway notices the outage (K20).
    for _ in range(2):
        time.sleep(3)
        cluster.put_secrets([f"accounts/{index}" for index in range(150)], gateway_index=1)
    if not wait_until(lambda: count_handoffs() > 50, 20):
        raise SetupError("at most 50 stripes are handed off")
    if not IS_MEMBER_DEAD:
        cluster.run_command("dev", "restart", f"node:0/0/{FULL_MEMBER}")
        time.sleep(1)
    if IS_DISK_FULL:
        cluster.fill_disk(directory)
    for member in range(FULL_MEMBER):
        cluster.run_command("dev", "restart", f"node:0/0/{member}")
    if not wait_until(lambda: all(node and node["is_caught_up"] for node in cluster.get_status()["groups"][0]["nodes"][:FULL_MEMBER]), 90):
        raise SetupError("the members with disk space have not caught up: " + cluster.get_status_text())
    start_time = time.monotonic()
    wait_until(lambda: count_handoffs() == 0, RETURN_TIMEOUT_SECONDS, 2)
    handoff_count, elapsed_seconds = count_handoffs(), time.monotonic() - start_time
    print(cluster.get_status_text())
    if handoff_count and IS_DISK_FULL:
        print(cluster.read_file(f"logs/node-0-0-{FULL_MEMBER}.log")[-1200:])
        os.remove(directory + "/filler")
        log_message("all return once the disk has space:", wait_until(lambda: count_handoffs() == 0, 30))
    return handoff_count == 0, f"expected: 0 stripes handed off; actual: {handoff_count} after {elapsed_seconds:.0f} s"


run_scenario(return_to_full_disk)
