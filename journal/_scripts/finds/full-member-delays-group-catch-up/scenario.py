"""Site 0 restarts, and the disk of member 9 fills just after its start. Needs root for tmpfs.

CONTROL=1 leaves that member stopped.
"""
import time

from cluster import IS_CONTROL, SetupError, run_scenario, wait_until

FULL_MEMBER = 9


def measure_catch_up(cluster):
    def count_catch_ups():
        return sum(cluster.read_file(f"logs/node-0-0-{member}.log").count('msg="caught up"') for member in range(FULL_MEMBER))
    cluster.start_cluster()
    cluster.run_command("dev", "kill", "site:0")
    directory = cluster.get_data_directory(0, FULL_MEMBER)
    cluster.mount_tmpfs(directory, 16)
    time.sleep(2)
    cluster.put_secrets([f"accounts/{index}" for index in range(150)], gateway_index=1)
    expected_count = count_catch_ups() + FULL_MEMBER
    if not IS_CONTROL:
        cluster.run_command("dev", "restart", f"node:0/0/{FULL_MEMBER}")
        time.sleep(0.7)
        cluster.fill_disk(directory)
    for member in range(FULL_MEMBER):
        cluster.run_command("dev", "restart", f"node:0/0/{member}")
    start_time = time.monotonic()
    wait_until(lambda: count_catch_ups() >= expected_count, 60)
    elapsed_seconds = time.monotonic() - start_time
    if not IS_CONTROL and "disk is full" not in cluster.read_file(f"logs/node-0-0-{FULL_MEMBER}.log"):
        raise SetupError("the store of the full member still accepts writes")
    return elapsed_seconds < 15, f"expected: 9 members catch up within 15 s; actual: {elapsed_seconds:.1f} s"


run_scenario(measure_catch_up)
