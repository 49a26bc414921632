import shutil
from local_cluster import *
def check_misordered_ring(cluster):
    run, get_path = cluster.run_command, cluster.get_path
    cluster.start_cluster("--sites", 4)
    paths = ["accounts/%d" % index for index in range(5)]
    cluster.put_secrets(paths)
    def copy_ring(name):
        shutil.copy(get_path("keys/writer.keys"), get_path("keys/%s.keys" % name))
        with open(get_path(name + ".toml"), "w") as output:
            output.write(open(get_path("client.toml")).read().replace("writer.keys", name + ".keys"))
        return "--config", get_path(name + ".toml")
    outdated_host = copy_ring("outdated")
    previous_id = run("keys", "writer", "list").stdout.split()[0]
    new_id = run("keys", "writer", "add").stdout.strip()
    for step in ["writer", "activate", new_id], ["writer", "rewrite"], ["sign"], ["writer", "remove", previous_id]:
        run("keys", *step)
    current_host = copy_ring("current")
    if not IS_CONTROL:
        run("keys", "writer", "add", "--from", get_path("keys/outdated.keys"), *current_host, must_succeed=False)
    run("keys", "writer", "add", "--from", get_path("keys/current.keys"), *outdated_host, must_succeed=False)
    put = run("put", "late", *outdated_host, input_text="value", must_succeed=False)
    rewrite = run("keys", "writer", "rewrite", *outdated_host, must_succeed=False)
    count = sum("unauthenticated" in run("get", path, must_succeed=False).stderr for path in paths + ["late"])
    print("expected: 0 unreadable secrets; actual: %d, put exits with %d, rewrite with %d" % (count, put.returncode, rewrite.returncode))
    return int(count > 0)
run_test(check_misordered_ring)
