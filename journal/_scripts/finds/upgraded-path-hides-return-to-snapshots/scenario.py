"""OLD_BINARY (9494dd22) creates the paths. After a return to snapshots, an increment must not hide their later states."""
import os, shutil, subprocess
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    new_binary = cluster.binary
    cluster.binary = new_binary if IS_CONTROL else os.environ["OLD_BINARY"]
    cluster.start_cluster("--sites", 4)
    run, root = cluster.run_command, cluster.root_directory
    with open(root + "/backup.pub", "w") as public_key:
        subprocess.run([cluster.binary, "backup-key", root + "/backup.key"], stdout=public_key, check=True)

    def export_backup(index):
        since = ["--since", "%s/backups/%d/" % (root, index - 1)] if index else []
        run("export", "%s/backups/%d/" % (root, index), "--recipients-file", root + "/backup.pub", *since)

    def copy_disks(source, target):
        os.makedirs(target, exist_ok=True)
        for name in os.listdir(source):
            if name.startswith("node-"):
                shutil.rmtree(os.path.join(target, name), ignore_errors=True)
                subprocess.run(["cp", "-a", os.path.join(source, name), target], check=True)

    def import_backups(*options):
        result = run("import", root + "/backups/", "--identity", root + "/backup.key", *options, must_succeed=False)
        print_log(result.stdout + result.stderr)
        values = {name: run("get", "app/" + name, must_succeed=False, is_quiet=True).stdout for name in ("rotated", "destroyed")}
        print_log(values)
        return result, values

    run("put", "app/rotated", input_text="old")
    run("put", "app/destroyed", input_text="leaked")
    run("dev", "down")
    cluster.binary = new_binary
    run("dev", "up")
    export_backup(0)
    run("dev", "down")
    copy_disks(cluster.get_path("data"), root + "/snapshots")
    run("dev", "up")
    run("put", "app/rotated", input_text="new")
    run("destroy", "app/destroyed")
    export_backup(1)
    before_return = subprocess.getoutput("date -u +%FT%T.%NZ")
    run("dev", "down")
    copy_disks(root + "/snapshots", cluster.get_path("data"))
    run("dev", "up")
    export_backup(2)
    result, values = import_backups("--overwrite", "--mirror-deletions")
    is_named = result.returncode != 0 and all("app/" + name in result.stdout + result.stderr for name in values)
    if os.environ.get("ADVICE") == "1":
        import_backups("--check")
        import_backups("--overwrite", "--mirror-deletions", "--as-of", before_return)
        export_backup(3)
        import_backups("--overwrite", "--mirror-deletions")
    print("expected: both paths restored, or named with a nonzero exit code; actual: exit code %d, %s" % (result.returncode, values))
    return int(values != {"rotated": "new", "destroyed": ""} and not is_named)


run_test(run_scenario)
