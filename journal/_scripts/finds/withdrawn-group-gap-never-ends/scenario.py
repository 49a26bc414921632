from cluster import *


def scenario(cluster):
    cluster.run_command("put", "accounts/1", stdin_text="value")
    cluster.run_command("dev", "add-group", "--site", "1")
    for member in range(10):
        cluster.send_signal(f"node-1-1-{member}", signal.SIGTERM)
    time.sleep(4)
    if not IS_CONTROL:
        cluster.run_command("rebalance", "--lost-group", "5")
    time.sleep(70)  # Exceeds the time margin.
    since = format_now()
    time.sleep(5)
    collector_line = cluster.list_collector_lines()[0]
    report = cluster.run_audit("--logs", cluster.get_path("data", "collector-0"), "--since", since)
    if os.environ.get("SHIP") == "1":
        for member in range(10):
            result = cluster.run_command("log", "ship", "--node-config", cluster.get_path("config", f"node-1-1-{member}.toml"), must_succeed=False)
        time.sleep(10)
        log_step("log ship: exit code", result.returncode, result.stderr, *cluster.list_collector_lines())
    return report["is_proved"] and "not proved" not in collector_line, \
        f"expected: proved, since group 5 never had a key range; actual: audit --since: {describe_verdict(report)}; {collector_line[:70]}"


run_scenario(scenario)
