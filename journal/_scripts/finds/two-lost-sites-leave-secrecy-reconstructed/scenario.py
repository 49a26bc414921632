"""Two sites stop with seals, run without shipping a log, lose their disks and are replaced.

CONTROL=1 omits the stop, so the sites lose their disks in an epoch that the collector knows.
"""
from cluster import *

LOST_SITES = (3, 4)


def scenario(cluster):
    cluster.run_command("put", "accounts/0", stdin_text="value")
    time.sleep(6)
    if not IS_CONTROL:
        for site in LOST_SITES:
            for member in range(10):
                cluster.send_signal(f"node-{site}-0-{member}", signal.SIGTERM)
        time.sleep(10)
    for target in ("collector", "site:0", "site:1", "site:2"):
        cluster.run_command("dev", "kill", target)
    if not IS_CONTROL:
        for site in LOST_SITES:
            cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(5)
    for site in LOST_SITES:
        cluster.run_command("dev", "kill", "--wipe", f"site:{site}")
    for target in ("collector", "site:0", "site:1", "site:2"):
        cluster.run_command("dev", "restart", target)
    for site in LOST_SITES:
        cluster.run_command("dev", "replace", f"site:{site}")
    time.sleep(10)
    report = cluster.run_audit()
    status = next(claim["status"] for claim in report["claims"] if claim["name"] == "secrecy")
    return status == "gap", f"expected: secrecy is gap; actual: {status}, with {len(report['gaps'])} gaps"


run_scenario(scenario)
