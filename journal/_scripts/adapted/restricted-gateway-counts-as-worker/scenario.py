"""Every gateway has a certificate without the right to delete, so none can run a node's ballot."""
from cluster import *


def run_expiry(cluster):
    cluster.start_cluster()
    rights = "read+write+delete:*" if IS_CONTROL else "read+write:*"
    for index in range(5):
        name = f"gateway-{index}"
        cluster.run_command("dev", "kill", f"gateway:{index}")
        cluster.run_command("certificate", "issue", f"restricted-{name}", "--allow", rights,
                            "--output-directory", cluster.directory + "/keys")
        config_text = cluster.read_file(f"config/{name}.toml").replace(f"keys/{name}.", f"keys/restricted-{name}.")
        with open(f"{cluster.directory}/config/{name}.toml", "w") as file:
            file.write(config_text)
    cluster.start_cluster()
    if not wait_until(lambda: cluster.send_request(0, "POST", "data/accounts/1", {"data": {"value": "secret"}})[0] == 200, 30):
        raise SetupError("the gateway refused a put")
    config_file = cluster.directory + "/deleter.toml"
    with open(config_file, "w") as file:
        file.write("delete_retention_seconds = 1\n" + cluster.read_file("client.toml"))
    cluster.run_command("delete", "accounts/1", "--timeout", "20s", config_file=config_file)
    time.sleep(45)
    status = cluster.get_status()
    log_message(cluster.get_status_text())
    is_erased = cluster.run_command("undelete", "accounts/1", "--timeout", "20s", must_succeed=False).returncode == 9
    return is_erased or status["nodes_without_worker"] > 0, (
        "expected: the secret is erased 45 s after its retention time, or status reports nodes without a worker; actual: "
        f"is_erased={is_erased}, nodes_without_worker={status['nodes_without_worker']}, is_healthy={status['is_healthy']}")


run_scenario(run_expiry)
