"""An import is suspended, repeated with the same --state, and continued. CONTROL=1 kills and repeats it instead of continuing it."""
import glob, json, os, signal, subprocess, time
from cluster import IS_CONTROL, run_scenario

RECORD_COUNT, CHANGED_COUNT = 200, 10


def overlap_imports(cluster):
    cluster.start_cluster("--sites", "4")
    source_file, state_file = cluster.directory + "/source.jsonl", cluster.directory + "/import.state"
    paths = [f"accounts/{index:03}" for index in range(RECORD_COUNT)]
    with open(source_file, "w") as output:
        output.writelines(json.dumps({"path": path, "value": "source"}) + "\n" for path in paths + ["deleted"])
    # This conflict keeps the second run from removing the state.
    cluster.run_command("put", "deleted", "--timeout", "30s", input="old")
    cluster.run_command("delete", "deleted", "--timeout", "30s")
    arguments = ["import", source_file, "--overwrite", "--state", state_file, "--concurrency", "2", "--dir", cluster.directory]
    first = subprocess.Popen([cluster.binary, *arguments])
    try:
        while first.poll() is None and sum(map(os.path.getsize, glob.glob(cluster.directory + "/access-logs/*.jsonl"))) < 4000:
            time.sleep(0.001)
        first.send_signal(signal.SIGSTOP)
        second = cluster.run_command(*arguments, must_succeed=False)
        print("second run:", second.returncode, second.stdout, second.stderr, flush=True)
        if second.returncode == 1 and state_file in second.stderr:
            return False, "expected: a refusal or no reverted put; actual: the second run was refused"
        assert second.returncode == 3 and json.load(open(state_file))["record_count"] == RECORD_COUNT
        for path in paths[-CHANGED_COUNT:]:
            cluster.run_command("put", path, "--cas", "1", "--timeout", "30s", input="later")
        first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        first.wait(300)
    finally:
        first.kill()
    if IS_CONTROL:
        assert cluster.run_command(*arguments, must_succeed=False).returncode == 3
    reverted_count = sum(cluster.run_command("get", path, "--timeout", "30s").stdout != "later" for path in paths[-CHANGED_COUNT:])
    return reverted_count > 0, f"expected: 0 of {CHANGED_COUNT} puts on finished paths are reverted; actual: {reverted_count}"


run_scenario(overlap_imports)
