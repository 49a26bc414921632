from cluster import *


def scenario(cluster):
    cluster.run_command("put", "accounts/1", stdin_text="value")
    if not IS_CONTROL:
        cluster.run_command("dev", "add-group", "--site", "1")
        if os.environ.get("WITHDRAW") == "1":
            for member in range(10):
                cluster.send_signal(f"node-1-1-{member}", signal.SIGTERM)
            time.sleep(4)
            log_step(cluster.run_command("rebalance", "--lost-group", "5").stdout)
    time.sleep(8)
    result = cluster.run_command("audit", must_succeed=False)
    log_step(result.stdout[-2500:], *cluster.list_collector_lines())
    return result.returncode == 0, f"expected: PROVED; actual: exit code {result.returncode} {result.stderr.strip()}"


run_scenario(scenario)
