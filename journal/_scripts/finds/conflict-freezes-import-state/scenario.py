"""Interrupts a restore whose first record is a conflict, changes restored paths, and resumes it.

CONTROL=1 omits the conflict. RESTORE_DELETED=1 uses --restore-deleted and destroys instead of --overwrite and puts.
"""
import json, os, signal, subprocess, time
from cluster import IS_CONTROL, run_scenario

RESTORES_DELETED = os.environ.get("RESTORE_DELETED") == "1"
RECORD_COUNT = 400
CHANGED_PATHS = [f"accounts/{index:04}" for index in range(1, 11)]


def resume_restore(cluster):
    cluster.start_cluster("--sites", "4")
    backup_file, state_file = cluster.directory + "/backup.jsonl", cluster.directory + "/restore.state"
    with open(backup_file, "w") as output:
        output.writelines(json.dumps({"path": f"accounts/{index:04}", "value": "backup"}) + "\n" for index in range(RECORD_COUNT))
    if not IS_CONTROL:
        cluster.run_command("put", "accounts/0000", input="different")
        if not RESTORES_DELETED:
            cluster.run_command("delete", "accounts/0000")
    arguments = ["import", backup_file, "--restore-deleted" if RESTORES_DELETED else "--overwrite",
                 "--state", state_file, "--concurrency", "1", "--dir", cluster.directory]
    process = subprocess.Popen([cluster.binary, *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    connection = cluster.open_connection(0)
    while process.poll() is None and cluster.send_request(connection, "GET", "data/accounts/0040")[0] != 200:
        time.sleep(0.01)
    process.send_signal(signal.SIGINT)
    print("first run:", process.communicate()[0].strip())
    print("record_count in the state file:", json.load(open(state_file)).get("record_count"))
    for path in CHANGED_PATHS:
        cluster.run_command("destroy" if RESTORES_DELETED else "put", path, input="acknowledged")
    print("second run:", cluster.run_command(*arguments, must_succeed=False).stdout.strip().split("\n")[-1])
    reverted_count = sum(cluster.run_command("get", path, must_succeed=False).stdout == "backup" for path in CHANGED_PATHS)
    return reverted_count > 0, f"expected: 0 of {len(CHANGED_PATHS)} acknowledged changes of finished records reverted; actual: {reverted_count}"


run_scenario(resume_restore)
