from cluster import *


def scenario(cluster):
    upgraded_binary, cluster.binary = cluster.binary, os.environ["RELEASED_BINARY"]
    operator = ("--config", cluster.get_path("operator.toml"))
    cluster.run_command("dev", "up")
    cluster.run_command("put", "sys/canary", *operator, stdin_text="value")
    time.sleep(2)
    if not IS_CONTROL:
        log_step(cluster.run_command("refresh", "--before", format_now()).stdout)
    cluster.run_command("put", "sys/unrefreshed", *operator, stdin_text="value")
    # The collector drops an erased write after one time margin, while it saves other writes.
    load = Load(cluster, range(5), rate=20)
    time.sleep(85)
    load.stop_requests()
    cluster.run_command("dev", "down")
    cluster.binary = upgraded_binary
    cluster.run_command("dev", "up")
    cluster.run_command("get", "sys/unrefreshed", *operator)
    report = cluster.run_audit()
    if report["is_proved"]:
        cluster.run_command("get", "sys/canary", *operator)
        report = cluster.run_audit()
    log_step(*cluster.list_collector_lines())
    return report["is_proved"], f"expected: PROVED after a permitted read; actual: {describe_verdict(report)}"


run_scenario(scenario, needs_dev_cluster=False)
