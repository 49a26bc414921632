"""The clock of a site with a collector jumps ahead, and is corrected. SCOPE=collector moves only the collector's.

RESTART=1 restarts all processes after the correction. SECOND_YEAR=1 starts from renewed certificates.
"""
import glob, json, os, time
from clock_cluster import DAY_SECONDS, ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test, wait_until

# Any jump past the renewal time (day 146 to 237) suffices, but attempts are then spread over 20 minutes instead of 30 s.
JUMP_SECONDS = 365 * DAY_SECONDS - 600
HEALING_SECONDS = 60


def age_into_second_year(cluster):
    """Lets all servers renew once under equal clocks, and returns the seconds until those renewals expire."""
    os.environ["CLOCK_OFFSET_FILE"] = cluster.clock_directory + "/all.toml"
    cluster.set_clock_offset(["all"], -30 * DAY_SECONDS - JUMP_SECONDS)
    cluster.run_command("dev", "up")
    cluster.set_clock_offset(["all"], -30 * DAY_SECONDS)
    assert wait_until(lambda: len(glob.glob(cluster.get_path("keys/*.renewed"))) >= 59, 120, 1), "59 servers did not renew"
    cluster.run_command("certificate", "renew", cluster.get_path("keys/client.pem"), cluster.get_path("keys/operator.pem"))
    cluster.run_command("dev", "down")
    del os.environ["CLOCK_OFFSET_FILE"]
    return JUMP_SECONDS - 30 * DAY_SECONDS


def run_scenario(cluster):
    is_second_year = os.environ.get("SECOND_YEAR") == "1"
    jump_seconds = age_into_second_year(cluster) if is_second_year else JUMP_SECONDS
    cluster.start_cluster()
    cluster.put_secrets([f"accounts/{index}" for index in range(20)], 1)
    site_processes = [] if os.environ.get("SCOPE") == "collector" else list_site_processes(0)
    # In the control, the collector is in another site.
    process_names = site_processes + ([] if IS_CONTROL else ["collector-0"])
    cluster.set_clock_offset(process_names, jump_seconds)
    time.sleep(45)
    cluster.set_clock_offset(process_names, 0)
    print_log("clocks corrected; renewed:", *sorted(map(os.path.basename, glob.glob(cluster.get_path("keys/*.renewed")))))
    if os.environ.get("RESTART") == "1":
        cluster.run_command("dev", "down")
        cluster.run_command("dev", "up", "--timeout", "20s", must_succeed=False)
    time.sleep(HEALING_SECONDS)
    status = cluster.get_status()
    print_log(cluster.run_command("status", must_succeed=False, is_quiet=True).stdout[:1500])
    reachable_count = sum(bool(node) for group in status["groups"] for node in group["nodes"])
    is_collector_valid = "not yet valid" not in json.dumps(status["summary"])
    print(f"expected: 50 reachable nodes and a reachable collector {HEALING_SECONDS} s after the correction; "
          f"actual: {reachable_count} nodes, and the collector's certificate is {'valid' if is_collector_valid else 'not yet valid'}")
    return 0 if reachable_count == 50 and is_collector_valid else 1


run_test(run_scenario, ClockCluster)
