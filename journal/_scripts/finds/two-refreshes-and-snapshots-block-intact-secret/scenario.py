"""Three sites return to snapshots that precede REFRESH_COUNT refreshes (2; CONTROL=1: 1). No put follows the snapshots.

REFRESH_COUNT=1 METADATA=1 replaces the second refresh by a change of the custom metadata.
"""
import glob, json, os, shutil, subprocess, time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until

REFRESH_COUNT = int(os.environ.get("REFRESH_COUNT", 1 if IS_CONTROL else 2))
PATHS = ["accounts/%d" % index for index in range(20)]


def run_scenario(cluster):
    run = cluster.run_command
    cluster.start_cluster("--sites", 4)
    cluster.put_secrets(PATHS)
    run("status", "--wait-healthy", "60s")
    time.sleep(3)
    run("dev", "down")
    directories = glob.glob(cluster.get_path("data/node-[123]-*"))
    snapshot_directory = cluster.root_directory + "/snapshots"
    os.mkdir(snapshot_directory)
    subprocess.run(["cp", "-a", *directories, snapshot_directory], check=True)
    run("dev", "up")
    for _ in range(REFRESH_COUNT):
        run("refresh", "--max-age", 0)
        time.sleep(4)
    if os.environ.get("METADATA") == "1":
        for path in PATHS:
            assert cluster.send_request(0, "POST", "metadata/" + path, {"custom_metadata": {"owner": "billing"}})[0] == 204
        time.sleep(4)
    for site in (1, 2, 3):
        run("dev", "kill", "site:%d" % site)
    for directory in directories:
        shutil.rmtree(directory)
        subprocess.run(["cp", "-a", os.path.join(snapshot_directory, os.path.basename(directory)), directory], check=True)
    for process in [cluster.start_command("dev", "restart", "site:%d" % site) for site in (1, 2, 3)]:
        process.wait()
    time.sleep(10)

    def show_command(*arguments):
        result = run(*arguments, must_succeed=False, is_quiet=True)
        print_log(*arguments, "-> exit code", result.returncode, (result.stdout[:900] + result.stderr[-700:]))
        return result

    def run_recover(directories, *options):
        return subprocess.run([cluster.binary, "recover", "--key", cluster.get_path("keys"), "--writer-keys", cluster.get_path("keys/writer.keys"),
                               *options, *directories], capture_output=True, text=True)

    show_command("status")
    assert wait_until(lambda: show_command("node", "force-recovery", "--accept-data-loss").returncode == 0, 90, 5)
    time.sleep(15)
    show_command("get", PATHS[0])
    show_command("rebuild", "--stall-timeout", "30s")
    time.sleep(int(os.environ.get("WAIT_SECONDS", 45)))
    unreadable_paths = cluster.list_unreadable_paths(cluster.list_unreadable_paths(PATHS))
    show_command("status")
    show_command("history", PATHS[0])
    run("dev", "down")
    manifest = run_recover(glob.glob(snapshot_directory + "/*"), "--all", "--output", cluster.root_directory + "/recovered").stdout
    write_id = next(entry["write_id"] for entry in map(json.loads, manifest.splitlines()) if entry["path"] == PATHS[0])
    for options in ([], ["--write-id", write_id]):
        result = run_recover(glob.glob(cluster.get_path("data/node-*")), "--path", PATHS[0], *options)
        print_log("recover", *options, "from the present disks -> exit code", result.returncode, result.stdout, result.stderr.splitlines()[-1])
    print("expected: 0 of %d secrets unreadable, since 12 shares of each survive; actual: %d" % (len(PATHS), len(unreadable_paths)))
    return int(bool(unreadable_paths))


run_test(run_scenario)
