"""Two stopped sites run without shipping a log, lose their disks and are declared lost.

Site 3 is replaced, and site 4 returns from a copy of its disks that was taken while it was stopped.
CONTROL=1 replaces site 4 too.
"""
from cluster import *

LOST_SITES = (3, 4)


def scenario(cluster):
    cluster.run_command("put", "accounts/0", stdin_text="value")
    for site in range(5):
        cluster.run_command("dev", "kill", f"site:{site}")
    cluster.run_command("dev", "kill", "collector")
    snapshot_directory = cluster.get_path("..", "snapshots")
    os.mkdir(snapshot_directory)
    node_names = [f"node-4-0-{member}" for member in range(10)]
    for name in node_names:
        subprocess.run(["cp", "-a", "--sparse=always", cluster.get_path("data", name), snapshot_directory], check=True)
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
    if IS_CONTROL:
        cluster.run_command("dev", "replace", "site:4")
    else:
        for name in node_names:
            os.rename(os.path.join(snapshot_directory, name), cluster.get_path("data", name))
        cluster.run_command("dev", "restart", "site:4")
    cluster.run_command("dev", "replace", "site:3")
    time.sleep(12)
    report = cluster.run_audit("--until", unlogged_time)
    cluster.run_audit()
    log_step(*cluster.list_collector_lines())
    return not report["is_proved"], (
        f"expected: no proof for a time at which two sites ran, with 20 logs declared lost; actual: is_proved={report['is_proved']}, "
        f"with {len(report['gaps'])} gaps and statuses {sorted({claim['status'] for claim in report['claims']})}")


run_scenario(scenario)
