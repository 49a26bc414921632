"""Two sites that were declared stopped run without shipping a log, lose their disks and are replaced.

CONTROL=1 ends their first chains with seals instead of `--stopped` statements.
"""
from cluster import *

LOST_SITES = (3, 4)


def scenario(cluster):
    cluster.run_command("put", "accounts/0", stdin_text="value")
    if IS_CONTROL:
        for site in LOST_SITES:
            for member in range(10):
                cluster.send_signal(f"node-{site}-0-{member}", signal.SIGTERM)
        time.sleep(12)
    for site in (0, 1, 2) + (() if IS_CONTROL else LOST_SITES):
        cluster.run_command("dev", "kill", f"site:{site}")
    cluster.run_command("dev", "kill", "collector")
    for site in LOST_SITES:
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(4)
    unlogged_time = format_now()
    time.sleep(4)
    for site in LOST_SITES:
        cluster.run_command("dev", "kill", "--wipe", f"site:{site}")
    cluster.run_command("dev", "restart", "collector")
    first_report = cluster.run_audit("--until", unlogged_time)
    for site in (0, 1, 2):
        cluster.run_command("dev", "restart", f"site:{site}")
    for site in LOST_SITES:
        cluster.run_command("dev", "replace", f"site:{site}")
    time.sleep(20)
    report = cluster.run_audit("--until", unlogged_time)
    cluster.run_audit()
    log_step(*cluster.list_collector_lines())
    return not report["is_proved"], (
        f"expected: no proof for a time at which 20 nodes of two sites ran and lost their logs; actual: "
        f"is_proved={first_report['is_proved']} before the replacement and {report['is_proved']} after it, "
        f"with {len(report['gaps'])} gaps and statuses {sorted({claim['status'] for claim in report['claims']})}")


run_scenario(scenario)
