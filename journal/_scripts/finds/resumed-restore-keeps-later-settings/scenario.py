"""Kills `import --overwrite --state` and repeats it. CONTROL=1 does not kill it."""
import json, subprocess, time
from local_cluster import IS_CONTROL, run_test, wait_until

PATHS = ["accounts/%d" % index for index in range(1500)]


def import_records(cluster, **members):
    lines = "".join(json.dumps({"path": path, **members}) + "\n" for path in PATHS)
    cluster.run_command("import", "-", "--overwrite", input_text=lines)


def run_scenario(cluster):
    cluster.start_cluster()
    key_file, recipients_file, backup_directory, state_file = (
        cluster.root_directory + name for name in ("/backup.key", "/backup.pub", "/backup/", "/restore.state"))
    with open(recipients_file, "w") as output:
        subprocess.run([cluster.binary, "backup-key", key_file], stdout=output, stderr=subprocess.DEVNULL, check=True)
    import_records(cluster, value="good")
    cluster.run_command("export", backup_directory, "--recipients-file", recipients_file)
    import_records(cluster, value="bad", max_versions=1, custom_metadata={"owner": "bad"})
    restore = ["import", backup_directory, "--identity", key_file, "--overwrite"]
    if not IS_CONTROL:
        process = cluster.start_command(*restore, "--state", state_file)

        def count_finished_records():
            try:
                with open(state_file) as file:
                    return json.load(file)["record_count"]
            except (OSError, ValueError, KeyError):
                return 0
        # The restore must be in progress, with puts between their commit and the change of the settings.
        wait_until(lambda: count_finished_records() > 0 or process.poll() is not None, 60, 0.01)
        assert process.poll() is None, "the restore ended before its interruption"
        process.kill()
        process.wait()
        time.sleep(2)
    exit_code = cluster.run_command(*restore, "--state", state_file, must_succeed=False).returncode
    plan = json.loads(cluster.run_command(*restore, "--dry-run", "--json", is_quiet=True).stdout)["paths"]
    if plan:
        print(plan[0], cluster.run_command("settings", "show", plan[0]["path"], is_quiet=True).stdout)
    print("expected: after exit code 0, no path differs from the backup; actual: exit code %d, %d of %d paths differ"
          % (exit_code, len(plan), len(PATHS)))
    return int(exit_code == 0 and len(plan) > 0)


run_test(run_scenario)
