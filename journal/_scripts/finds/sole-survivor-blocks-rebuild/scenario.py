"""A group loses 6 disks, and only 5 of the machines are replaced before `rebuild`. CONTROL=1 replaces all 6."""
import time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario, wait_until

PATHS = [f"accounts/{index}" for index in range(400)]
LOST_MEMBERS = range(6)


def rebuild_with_dead_member(cluster):
    cluster.start_cluster("--sites", "4")
    cluster.put_secrets(PATHS)
    time.sleep(3)
    cluster.wait_until_healthy()
    log_message("stripes with one survivor:", sum(set(LOST_MEMBERS) <= set(cluster.get_positions(path, 0)[:7]) for path in PATHS))
    for member in LOST_MEMBERS:
        cluster.run_command("dev", "kill", f"node:0/0/{member}")
    for member in LOST_MEMBERS[0 if IS_CONTROL else 1:]:
        cluster.run_command("dev", "replace", f"node:0/0/{member}")
    if not wait_until(lambda: cluster.get_status()["groups"][0]["is_serving"], 90):
        raise SetupError("group 0 did not recover: " + cluster.get_status_text())
    result = cluster.run_command("rebuild", "--stall-timeout", "20s", must_succeed=False)
    print(result.stdout.decode()[-1200:], result.stderr.decode()[-400:])
    wait_until(lambda: cluster.get_status()["undecodable_stripes"] == 0, 5)
    undecodable_count = cluster.get_status()["undecodable_stripes"]
    return result.returncode == 0, f"expected: rebuild exits with 0; actual: {result.returncode}, with {undecodable_count} undecodable stripes"


run_scenario(rebuild_with_dead_member)
