"""Site 3 is declared stopped and site 4 seals its logs. Both run without shipping, lose their disks and are replaced.

Four nodes of site 4 then restart twice. CONTROL=1 omits those restarts.
"""
from cluster import *

LOST_SITES = (3, 4)


def get_secrecy_status(report):
    return next(claim["status"] for claim in report["claims"] if claim["name"] == "secrecy")


def scenario(cluster):
    cluster.run_command("put", "accounts/0", stdin_text="value")
    for member in range(10):
        cluster.send_signal(f"node-4-0-{member}", signal.SIGTERM)
    time.sleep(8)
    for site in range(4):
        cluster.run_command("dev", "kill", f"site:{site}")
    cluster.run_command("dev", "kill", "collector")
    for site in LOST_SITES:
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(4)
    for site in LOST_SITES:
        cluster.run_command("dev", "kill", "--wipe", f"site:{site}")
    cluster.run_command("dev", "restart", "collector")
    for site in (0, 1, 2):
        cluster.run_command("dev", "restart", f"site:{site}")
    for site in LOST_SITES:
        cluster.run_command("dev", "replace", f"site:{site}")
    replaced_at = time.monotonic()
    first_status = get_secrecy_status(cluster.run_audit())
    for _ in range(0 if IS_CONTROL else 2):
        for member in range(4):
            cluster.run_command("dev", "kill", f"node:4/0/{member}")
            cluster.run_command("dev", "restart", f"node:4/0/{member}")
            time.sleep(2)
    # A chain is retired one time margin of 60 s after the start of its successor.
    time.sleep(max(0, replaced_at + 80 - time.monotonic()))
    last_status = get_secrecy_status(cluster.run_audit())
    return last_status == "gap", f"expected: secrecy stays gap; actual: {first_status} after the replacement, and {last_status} 80 s later"


run_scenario(scenario)
