"""A value that Vault purges between the passes of a migration stays readable. CONTROL=1: one put follows the purge, not two."""
from cluster import IS_CONTROL, run_scenario
from vault_server import VaultServer


def check_cut_over(cluster):
    cluster.start_cluster()
    vault = VaultServer(cluster)
    vault.require_success("POST", "data/a", {"data": {"value": "leaked"}})
    cluster.run_command("import", "--from-vault", "secret")
    vault.require_success("DELETE", "metadata/a")
    for index in range(1 if IS_CONTROL else 2):
        vault.require_success("POST", "data/a", {"data": {"value": f"new-{index}"}})
    result = cluster.run_command("import", "--from-vault", "secret", "--overwrite", "--restore-deleted", "--mirror-deletions",
                                 must_succeed=False)
    status, _ = cluster.send_request(0, "GET", "data/a?version=1")
    latest = cluster.require_success(0, "GET", "data/a")["data"]["data"]["value"]
    return result.returncode != 0 or status == 404 and latest.startswith("new"), (
        f"expected: 404 for the purged value, or a nonzero exit code; actual: {status}, latest {latest}, exit code {result.returncode}")


run_scenario(check_cut_over)
