"""The clock of one site steps back by an hour for 3 s, after two of its nodes were replaced."""
import glob, time
from clock_cluster import ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    def prune_keys():
        print_log(cluster.run_command("keys", "node", "prune", is_quiet=True).stdout.replace(cluster.directory, "").strip())
        return len(glob.glob(cluster.get_path("keys/retired/*.nodekey")))

    cluster.start_cluster()
    cluster.put_secrets([f"accounts/{index}" for index in range(200)], 1)
    time.sleep(2)
    for target in ("node:0/0/0", "node:0/0/1"):
        cluster.run_command("dev", "kill", target)
        cluster.run_command("dev", "replace", target)
    cluster.run_command("status", "--wait-healthy", "90s")
    time.sleep(3)
    assert prune_keys() == 2, "the 2 keys are not kept before the clock step"
    cluster.set_clock_offset(list_site_processes(0), 0 if IS_CONTROL else -3600)
    time.sleep(3)
    cluster.set_clock_offset(list_site_processes(0), 0)
    time.sleep(10)
    kept_count = prune_keys()
    print(f"expected: both retired keys stay, because their disks hold items of current writes; actual: {kept_count} of 2 stay")
    return 0 if kept_count == 2 else 1


run_test(run_scenario, ClockCluster)
