"""Kills all nodes and gateways directly after acknowledged puts, and restarts the gateways after one ordinary repair."""
import os, random, signal, time
from cluster import IS_CONTROL, SetupError, log_message, run_scenario, wait_until


def run_crash_and_repair(cluster):
    cluster.start_cluster()
    cluster.put_secrets([f"early/{index}" for index in range(20)])
    cluster.wait_until_healthy()
    node_names = [f"node-{site}-0-{member}" for site in range(5) for member in range(10)]
    # A node flushes its log once a second. Each round is an attempt to kill all 28 holders before that.
    for gateway_index in range(4):
        process_ids = [cluster.get_process_id(name) for name in [f"gateway-{gateway_index}", *node_names]]
        cluster.wait_until_healthy(10, False)
        time.sleep(random.random())
        cluster.put_secrets([f"late/{gateway_index}/{index}" for index in range(16)], gateway_index, thread_count=2)
        if IS_CONTROL:
            time.sleep(2.5)  # Every message log is then flushed.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
        time.sleep(0.5)
        for site in range(5):
            for member in range(10):
                cluster.run_command("dev", "restart", f"node:{site}/0/{member}")
    time.sleep(5)
    log_message("killing member 0 of each site, so that spares receive its items")
    for site in range(5):
        cluster.run_command("dev", "kill", f"node:{site}/0/0")
    time.sleep(8)
    cluster.start_cluster()
    cluster.wait_until_healthy()
    # The verdict follows the repair by the time margin of 60 s.
    wait_until(lambda: "violated" in cluster.get_status_text(), 68, 2)
    result = cluster.run_command("audit", must_succeed=False)
    report = (result.stdout + result.stderr).decode()
    print(report)
    if result.returncode != 0 and "violated" not in report:
        raise SetupError(f"audit exited with {result.returncode} without a violation")
    return result.returncode == 0, f"expected: audit exits with 0; actual: {result.returncode}, {report.strip().splitlines()[-1][-90:]}"


run_scenario(run_crash_and_repair)
