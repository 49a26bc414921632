"""Plain use: put, delete, put, put. The retention passes between the links of one chain. CONTROL=1 omits the delete."""
import subprocess, time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until

PATH, RETENTION_SECONDS = "accounts/42", 30


def run_scenario(cluster):
    run, root = cluster.run_command, cluster.root_directory
    cluster.start_cluster("--sites", 4)
    with open(root + "/backup.pub", "w") as public_key:
        subprocess.run([cluster.binary, "backup-key", root + "/backup.key"], stdout=public_key, check=True)
    run("settings", "set", "--mount", "--retention", "%ds" % RETENTION_SECONDS)
    with open(cluster.get_path("client.toml"), "r+") as file:  # Both retentions are equal, as by default.
        content = file.read()
        file.seek(0)
        file.write("delete_retention_seconds = %d\n" % RETENTION_SECONDS + content)
    time.sleep(6)
    started_at = time.time()
    run("put", PATH, input_text="first")
    if not IS_CONTROL:
        run("delete", PATH)
    time.sleep(15)
    run("put", PATH, input_text="second")
    time.sleep(10)
    run("put", PATH, input_text="third")
    time.sleep(max(0, started_at + RETENTION_SECONDS + 5 - time.time()))

    def get_history():
        return run("history", PATH, is_quiet=True).stdout

    assert IS_CONTROL or wait_until(lambda: "erased" in get_history(), 20, 1), get_history()
    print_log(get_history())
    run("export", root + "/backups/0/", "--recipients-file", root + "/backup.pub")
    assert wait_until(lambda: len(get_history().splitlines()) <= 2, 90, 1), get_history()
    print_log(get_history())
    run("export", root + "/backups/1/", "--recipients-file", root + "/backup.pub", "--since", root + "/backups/0/")
    result = run("import", root + "/backups/", "--identity", root + "/backup.key", "--into", "restored", must_succeed=False)
    print_log(result.stdout + result.stderr)
    value = run("get", "restored/" + PATH, must_succeed=False).stdout
    print("expected: exit code 0 and the value 'third'; actual: exit code %d and %r" % (result.returncode, value))
    return int((result.returncode, value) != (0, "third"))


run_test(run_scenario)
