"""The cluster restarts cleanly. Later, two sites in turn are unreachable, are declared lost, and resume with complete logs.

CONTROL=1 omits the restart.
"""
from cluster import *


def scenario(cluster):
    cluster.run_command("put", "accounts/0", stdin_text="value")
    if not IS_CONTROL:
        cluster.run_command("dev", "down")
        cluster.run_command("dev", "up")
        log_step("restarted before", format_now())
    for site in (3, 4):
        if not cluster.run_audit()["is_proved"]:
            raise RuntimeError(f"no proof before the pause of site {site}")
        cluster.run_command("dev", "pause", f"site:{site}")
        for member in range(10):
            cluster.run_command("audit", "declare", "--node", f"{site}/{member}", "--lost")
        cluster.run_command("dev", "resume", f"site:{site}")
        time.sleep(5)
    cluster.run_audit()

    report = cluster.run_audit()
    log_step(*cluster.list_collector_lines())
    return report["is_proved"], f"expected: PROVED, because every log is complete and linked; actual: {describe_verdict(report)}"


run_scenario(scenario)
