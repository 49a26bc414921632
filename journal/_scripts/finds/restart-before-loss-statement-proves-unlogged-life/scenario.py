"""Two stopped sites run without shipping a log, and lose their disks.

Both return from copies of their disks. Site 4 restarts once, and both are then declared lost. CONTROL=1 omits that restart.
"""
from cluster import *


def scenario(cluster):
    cluster.run_command("put", "accounts/0", stdin_text="value")
    for site in range(5):
        cluster.run_command("dev", "kill", f"site:{site}")
    cluster.run_command("dev", "kill", "collector")
    snapshot_directory = cluster.get_path("..", "snapshots")
    os.mkdir(snapshot_directory)
    node_names = [f"node-{site}-0-{member}" for site in (3, 4) for member in range(10)]
    for name in node_names:
        subprocess.run(["cp", "-a", "--sparse=always", cluster.get_path("data", name), snapshot_directory], check=True)
    for site in (3, 4):
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(3)
    unlogged_time = format_now()
    time.sleep(3)
    for name in node_names:  # `dev kill` would declare the unshipped chain.
        cluster.send_signal(name, signal.SIGKILL)
    time.sleep(2)
    for name in node_names:
        shutil.rmtree(cluster.get_path("data", name))
        os.rename(os.path.join(snapshot_directory, name), cluster.get_path("data", name))
    cluster.run_command("dev", "restart", "collector")
    for site in range(5):
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(6)
    if not IS_CONTROL:
        cluster.run_command("dev", "restart", "site:4")
    for site in (3, 4):
        for member in range(10):
            cluster.run_command("audit", "declare", "--node", f"{site}/{member}", "--lost")
    time.sleep(12)
    report = cluster.run_audit("--until", unlogged_time)
    cluster.run_audit()
    return not report["is_proved"], (
        f"expected: no proof for a time at which two sites ran, with 20 logs declared lost; actual: is_proved={report['is_proved']}, "
        f"with {len(report['gaps'])} gaps and statuses {sorted({claim['status'] for claim in report['claims']})}")


run_scenario(scenario)
