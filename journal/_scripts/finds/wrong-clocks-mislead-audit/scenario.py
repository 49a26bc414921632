"""Repairs and handoff returns between nodes whose clocks are 90 s slow, right, and 2 days fast."""
import time
from clock_cluster import DAY_SECONDS, ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test, wait_until


def run_scenario(cluster):
    cluster.start_aged_cluster(3)
    slow_names = list_site_processes(0)[:10] + list_site_processes(3)[:5]
    fast_names = list_site_processes(1)[:10] + list_site_processes(4)[:5]
    if not IS_CONTROL:
        cluster.set_clock_offset(slow_names, -90)
        cluster.set_clock_offset(fast_names, 2 * DAY_SECONDS)
    time.sleep(10)
    for site in (0, 2, 3, 4):
        cluster.run_command("dev", "partition", f"site:{site}")
        cluster.put_secrets([f"app/{site}/{index}" for index in range(1500)], (site + 1) % 5)
        cluster.run_command("dev", "heal")
        time.sleep(15)
    cluster.run_command("dev", "restart", "node:1/0/3")
    for node in ("node:3/0/1", "node:4/0/8"):
        cluster.run_command("dev", "replace", node)
    time.sleep(20)
    cluster.set_clock_offset(slow_names + fast_names, 0)
    corrected_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())

    def get_collector():
        return cluster.get_status()["collectors"][0]
    wait_until(lambda: get_collector().get("audited_until", "") > corrected_time, 150, 5)
    result = cluster.run_command("audit", must_succeed=False, is_quiet=True)
    print_log(get_collector(), result.stdout[-2500:])
    print(f"expected: the audit proves the run; actual: exit code {result.returncode}")
    return int(result.returncode != 0)


run_test(run_scenario, ClockCluster)
