"""A restore's write is refused in an outage. The secret is undeleted, finished by a second run, and destroyed before a third.

CONTROL=1 omits the run during the outage.
"""
import json, time
from cluster import IS_CONTROL, run_scenario


def repeat_restore(cluster):
    cluster.start_cluster("--sites", "4")
    backup_file = cluster.directory + "/backup.jsonl"
    with open(backup_file, "w") as output:
        output.writelines(json.dumps({"path": f"accounts/{index}", "value": "backup"}) + "\n" for index in range(2))

    def run_import():
        result = cluster.run_command("import", backup_file, "--restore-deleted", "--state", cluster.directory + "/restore.state",
                                     "--retry-timeout", "5s", must_succeed=False)
        print(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
        return result

    cluster.run_command("put", "accounts/0", input="different")
    cluster.run_command("put", "accounts/1", input="backup")
    cluster.run_command("delete", "accounts/1")
    cluster.run_command("dev", "kill", "site:3")
    if not IS_CONTROL and run_import().returncode not in (4, 5):
        raise RuntimeError("the import did not fail during the outage")
    cluster.run_command("dev", "restart", "site:3")
    deadline = time.monotonic() + 90
    while cluster.run_command("put", "probe", input="value", must_succeed=False).returncode:
        if time.monotonic() > deadline:
            raise RuntimeError("puts fail 90 s after the restart of site 3")
        time.sleep(1)
    cluster.run_command("undelete", "accounts/1")
    if "1 unchanged" not in run_import().stdout:
        raise RuntimeError("the import did not finish accounts/1 as unchanged")
    cluster.run_command("destroy", "accounts/1")
    run_import()
    result = cluster.run_command("get", "accounts/1", must_succeed=False)
    return result.returncode == 0, f"expected: get of the destroyed secret exits with 9; actual: {result.returncode}, value {result.stdout!r}"


run_scenario(repeat_restore)
