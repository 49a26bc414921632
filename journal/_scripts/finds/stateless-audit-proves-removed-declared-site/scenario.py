"""Two sites seal their logs, are declared stopped, run without shipping and lose their disks. Site 4 is removed.

The audit then runs without a saved state. CONTROL=1 omits the removal.
"""
import glob
from cluster import *

LOST_SITES = (3, 4)
NODE_NAMES = [f"node-{site}-0-{member}" for site in LOST_SITES for member in range(10)]


def scenario(cluster):
    cluster.run_command("dev", "kill", "collector")  # It would prune the segments.
    for state_directory in glob.glob(cluster.get_path("**", "*state"), recursive=True):
        if os.path.isdir(state_directory) and "collector" in state_directory:
            shutil.rmtree(state_directory)
    archive_directory = cluster.get_path("archive")
    for site in LOST_SITES:
        for member in range(10):
            cluster.send_signal(f"node-{site}-0-{member}", signal.SIGTERM)
    time.sleep(10)
    for name in NODE_NAMES:
        shutil.copytree(cluster.get_path("data", name, "message-log"), os.path.join(archive_directory, name))
    for site in LOST_SITES:
        for member in range(10):
            cluster.run_command("audit", "declare", "--node", f"{site}/{member}", "--stopped")
    for site in range(3):
        cluster.run_command("dev", "kill", f"site:{site}")
    for site in LOST_SITES:
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(3)
    unlogged_time = format_now()
    time.sleep(3)
    for name in NODE_NAMES:  # `dev kill` would declare the unshipped chain.
        cluster.send_signal(name, signal.SIGKILL)
    time.sleep(2)
    for name in NODE_NAMES:
        shutil.rmtree(cluster.get_path("data", name))
    for site in range(3):
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(6)
    stateless_arguments = ("--dir", archive_directory, "--logs", cluster.directory, "--map", cluster.get_path("cluster.json"),
                           "--authority", cluster.get_path("ca.pem"), "--until", unlogged_time)
    first_report = cluster.run_audit(*stateless_arguments)
    if not IS_CONTROL:
        # The command removes the groups first. The moves that follow do not affect the result.
        try:
            result = cluster.run_command("rebalance", "--lost-site", "site-4", must_succeed=False, timeout=15)
            log_step("rebalance", result.returncode, result.stdout[-600:], result.stderr[-600:])
        except subprocess.TimeoutExpired:
            log_step("rebalance timed out")
    report = cluster.run_audit(*stateless_arguments)
    cluster.run_command("dev", "restart", "collector")
    time.sleep(8)
    saved_report = cluster.run_audit("--until", unlogged_time)
    return not report["is_proved"], (
        f"expected: no proof for a time at which two sites ran, with 20 logs declared stopped; actual: without a saved state, "
        f"is_proved={first_report['is_proved']} before the removal and {report['is_proved']} after it, "
        f"with {len(report['gaps'])} gaps; with the collector's state, {saved_report['is_proved']}")


run_scenario(scenario)
