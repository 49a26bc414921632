"""Site 0 restarts while site 1 is down, and then loses a member. CONTROL=1 omits the restart."""
import time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario, wait_until


def repair_without_one_witness(cluster):
    def get_group():
        return cluster.get_status()["groups"][0]

    def is_repaired(member_count):
        group = get_group()
        return group["is_serving"] and len(group["members"]) == member_count and group["is_scan_complete"] and group["items_awaiting_repair"] == 0
    cluster.start_cluster()
    cluster.put_secrets([f"accounts/{index}" for index in range(100)])
    time.sleep(3)
    cluster.wait_until_healthy()
    cluster.run_command("dev", "kill", "site:1")
    if not IS_CONTROL:
        cluster.run_command("dev", "kill", "site:0")
        cluster.run_command("dev", "restart", "site:0")
    if not wait_until(lambda: is_repaired(10), 90):
        raise SetupError("site 0 did not recover: " + cluster.get_status_text())
    time.sleep(3)
    cluster.run_command("dev", "kill", "node:0/0/0")
    has_repaired = wait_until(lambda: is_repaired(9), 40)
    missing_count = get_group()["items_awaiting_repair"]
    print(cluster.get_status_text())
    if not has_repaired:
        cluster.run_command("dev", "restart", "site:1")
        log_message("repair completes after the return of site 1:", wait_until(lambda: is_repaired(9), 80))
    return has_repaired, f"expected: 0 items await repair with 4 of 5 sites up; actual: {missing_count} after up to 40 s"


run_scenario(repair_without_one_witness)
