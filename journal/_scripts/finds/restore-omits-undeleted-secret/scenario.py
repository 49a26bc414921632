"""A restore of two chains with right clocks omits a secret that was undeleted between them."""
import subprocess
from cluster import IS_CONTROL, run_scenario


def check_restore(cluster):
    def export_chain(name):
        cluster.run_command("export", f"{root}/backups/{name}/", "--recipients-file", root + "/backup.pub")

    cluster.start_cluster("--sites", "4")
    root = cluster.directory
    with open(root + "/backup.pub", "w") as file:
        subprocess.run([cluster.binary, "backup-key", root + "/backup.key"], stdout=file, check=True)
    for path in ("undeleted", "purged-then-configured", "plain"):
        cluster.run_command("put", path, input_text="value")
    if not IS_CONTROL:
        cluster.run_command("delete", "undeleted")
    export_chain("week-1")
    cluster.run_command("undelete", "undeleted")
    if not IS_CONTROL:
        cluster.run_command("destroy", "purged-then-configured", "--metadata")
    cluster.run_command("settings", "set", "purged-then-configured", "--cas-required")
    export_chain("week-2")
    result = cluster.run_command("import", root + "/backups", "--identity", root + "/backup.key", "--into", "restored",
                                 must_succeed=False)
    print(result.stdout + result.stderr)
    value = cluster.run_command("get", "restored/undeleted", must_succeed=False).stdout
    return result.returncode == 0 and value == "value", (
        f"expected: exit code 0 and 'value'; actual: exit code {result.returncode} and {value!r}")


run_scenario(check_restore)
