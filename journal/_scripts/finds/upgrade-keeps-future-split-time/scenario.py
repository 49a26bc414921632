"""With $RELEASED_BINARY (9494dd22), imports secrets with a creation time one hour ahead, upgrades, and refreshes everything. CONTROL=1 dates them at the present."""
import datetime, glob, json, os, subprocess, time
from local_cluster import IS_CONTROL, run_test

PATHS = ["accounts/%d" % index for index in range(20)]


def list_write_ids(cluster, output_name):
    """Stops the cluster, and returns the write ID of each path from the disks."""
    cluster.run_command("dev", "down")
    result = subprocess.run([cluster.binary, "recover", "--all", "--allow-stale", "--key", cluster.get_path("keys"),
                             "--writer-keys", cluster.get_path("keys/writer.keys"), "--output", cluster.root_directory + output_name,
                             *glob.glob(cluster.get_path("data/node-*"))], capture_output=True, text=True, check=True)
    return {entry["path"]: entry["write_id"] for entry in map(json.loads, result.stdout.splitlines())}


def run_scenario(cluster):
    new_binary, cluster.binary = cluster.binary, os.environ["RELEASED_BINARY"]
    cluster.start_cluster()
    time.sleep(2)
    created_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(hours=0 if IS_CONTROL else 1)
    lines = "".join(json.dumps({"path": path, "value": path, "version": 3, "created_time": created_time.isoformat()}) + "\n" for path in PATHS)
    if cluster.run_command("import", "-", "--keep-versions", input_text=lines, must_succeed=False).returncode != 0:
        print("expected: a refresh of each secret, or a refusal; actual: the import refused the records")
        return 2 if IS_CONTROL else 0
    previous_ids = list_write_ids(cluster, "/before")
    cluster.binary = new_binary
    cluster.run_command("dev", "up")
    cluster.run_command("status", "--wait-healthy", "60s")
    exit_code = cluster.run_command("refresh", "--max-age", "0", must_succeed=False).returncode
    current_ids = list_write_ids(cluster, "/after")
    skipped_count = sum(current_ids[path] == previous_ids[path] for path in PATHS)
    print("expected: after exit code 0, no secret has its earlier shares; actual: exit code %d, %d of %d have them"
          % (exit_code, skipped_count, len(PATHS)))
    return int(exit_code == 0 and skipped_count > 0)


run_test(run_scenario)
