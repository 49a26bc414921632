"""Two sites that sealed their logs run without shipping a log and lose their disks. Site 3 stays down, and site 4 is removed.

CONTROL=1 omits the removal.
"""
from cluster import *

LOST_SITES = (3, 4)


def scenario(cluster):
    cluster.run_command("put", "accounts/0", stdin_text="value")
    for site in LOST_SITES:
        for member in range(10):
            cluster.send_signal(f"node-{site}-0-{member}", signal.SIGTERM)
    time.sleep(8)
    for site in range(3):
        cluster.run_command("dev", "kill", f"site:{site}")
    cluster.run_command("dev", "kill", "collector")
    for site in LOST_SITES:
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(3)
    unlogged_time = format_now()
    time.sleep(3)
    for site in LOST_SITES:
        cluster.run_command("dev", "kill", "--wipe", f"site:{site}")
    cluster.run_command("dev", "restart", "collector")
    for site in (0, 1, 2):
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(12)
    first_report = cluster.run_audit("--until", unlogged_time)
    if not IS_CONTROL:
        # The command removes the groups first. The moves that follow do not affect the result.
        try:
            result = cluster.run_command("rebalance", "--lost-site", "site-4", must_succeed=False, timeout=20)
            log_step("rebalance", result.returncode, result.stdout[-600:], result.stderr[-600:])
        except subprocess.TimeoutExpired as error:
            log_step("rebalance timed out", error.stdout, error.stderr)
    time.sleep(6)
    report = cluster.run_audit("--until", unlogged_time)
    log_step(*cluster.list_collector_lines())
    return not report["is_proved"], (
        f"expected: no proof for a time at which two sites ran and lost their logs; actual: "
        f"is_proved={first_report['is_proved']} before the removal and {report['is_proved']} after it, "
        f"with {len(report['gaps'])} gaps and statuses {sorted({claim['status'] for claim in report['claims']})}")


run_scenario(scenario)
