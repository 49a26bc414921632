"""A rollback to a time within an import makes an outdated version of Vault the latest."""
import json
from cluster import IS_CONTROL, SetupError, run_scenario
from vault_server import VaultServer


def check_rollback(cluster):
    cluster.start_cluster("--sites", "4")
    vault = VaultServer(cluster)
    for value in ("outdated", "current"):
        vault.require_success("POST", "data/app/key", {"data": {"value": value}})
    cluster.run_command("import", "--from-vault", "secret", "--keep-versions")
    history = json.loads(cluster.run_command("history", "app/key", "--json").stdout)
    print(history)
    put_times = {version["version"]: version["put_time"] for version in history["versions"]}
    if IS_CONTROL:
        cluster.run_command("put", "app/key", input_text="bad")
    result = cluster.run_command("rollback", "--prefix", "app", "--to-time", put_times[2 if IS_CONTROL else 1], must_succeed=False)
    print(result.stdout + result.stderr)
    value = cluster.run_command("get", "app/key").stdout
    return "current" in value, f"expected: Vault's latest value; actual: exit code {result.returncode}, and a read returns {value!r}"


run_scenario(check_rollback)
