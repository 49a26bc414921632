"""After a return to snapshots, one scheduled increment must not silently hide the later puts that its chain holds."""
import os, shutil, subprocess
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    cluster.start_cluster()
    run, root = cluster.run_command, cluster.root_directory
    with open(root + "/backup.pub", "w") as public_key:
        subprocess.run([cluster.binary, "backup-key", root + "/backup.key"], stdout=public_key, check=True)

    def export_backup(index, is_full=False):
        since = [] if is_full else ["--since", "%s/backups/%d/" % (root, index - 1)]
        run("export", "%s/backups/%d/" % (root, index), "--recipients-file", root + "/backup.pub", *since)

    def copy_disks(source, target):
        os.makedirs(target, exist_ok=True)
        for name in os.listdir(source):
            if name.startswith("node-"):
                shutil.rmtree(os.path.join(target, name), ignore_errors=True)
                subprocess.run(["cp", "-a", os.path.join(source, name), target], check=True)

    run("put", "app/rotated", input_text="old")
    run("put", "app/destroyed", input_text="leaked")
    export_backup(0, is_full=True)
    run("dev", "down")
    copy_disks(cluster.get_path("data"), root + "/snapshots")
    run("dev", "up")
    run("put", "app/rotated", input_text="new")
    run("put", "app/created", input_text="new")
    run("destroy", "app/destroyed")
    export_backup(1)
    run("dev", "down")
    copy_disks(root + "/snapshots", cluster.get_path("data"))
    run("dev", "up")
    if not IS_CONTROL:
        export_backup(2, is_full=os.environ.get("FULL") == "1")
    result = run("import", root + "/backups/", "--identity", root + "/backup.key", "--overwrite", "--mirror-deletions", must_succeed=False)
    print_log(result.stdout + result.stderr)
    values = {name: run("get", "app/" + name, must_succeed=False).stdout for name in ("rotated", "created", "destroyed")}
    is_named = result.returncode != 0 and "app/rotated" in result.stdout + result.stderr
    print("expected: app/rotated is 'new', or is named with a nonzero exit code; actual: exit code %d, %s" % (result.returncode, values))
    return int(values["rotated"] != "new" and not is_named)


run_test(run_scenario)
