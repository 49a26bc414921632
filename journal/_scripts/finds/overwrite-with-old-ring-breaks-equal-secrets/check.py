"""`import --overwrite` with a ring from before a rotation replaces equal secrets by unreadable ones."""
import shutil, time
from local_cluster import *


def check_restore(cluster):
    run = cluster.run_command
    cluster.start_cluster("--sites", 4)
    paths = ["accounts/%d" % index for index in range(50)]
    cluster.put_secrets(paths)
    shutil.copy(cluster.get_path("keys/writer.keys"), cluster.get_path("keys/restore-host.keys"))
    with open(cluster.get_path("client.toml")) as source, open(cluster.get_path("restore-host.toml"), "w") as output:
        output.write(source.read().replace("writer.keys", "restore-host.keys"))

    previous_id = run("keys", "writer", "list").stdout.split()[0]
    new_id = run("keys", "writer", "add").stdout.strip()
    for step in ["writer", "activate", new_id], ["writer", "rewrite"], ["sign"], ["writer", "remove", previous_id]:
        time.sleep(1.5)
        run("keys", *step)
    if IS_CONTROL:
        shutil.copy(cluster.get_path("keys/writer.keys"), cluster.get_path("keys/restore-host.keys"))

    key_file, backup_file = cluster.root_directory + "/backup.key", cluster.root_directory + "/backup.age"
    run("export", backup_file, "--recipient", subprocess.check_output([cluster.binary, "backup-key", key_file], text=True).strip(), is_quiet=True)
    result = run("import", backup_file, "--identity", key_file, "--overwrite", "--retry-timeout", "5s",
                 "--config", cluster.get_path("restore-host.toml"), must_succeed=IS_CONTROL)
    time.sleep(2)
    get = run("get", paths[0], must_succeed=False)
    unreadable_count = len(cluster.list_unreadable_paths(paths))
    print("expected: 50 secrets that equal the backup stay readable; actual: import exits with %d (%s), and %d are unreadable"
          % (result.returncode, result.stdout.strip(), unreadable_count))
    return int(unreadable_count > 0 and "unauthenticated" in get.stderr)


run_test(check_restore)
