import shutil
from local_cluster import *
def check_merged_ring(cluster):
    run, get_path = cluster.run_command, cluster.get_path
    cluster.start_cluster("--sites", 4)
    paths = ["accounts/%d" % index for index in range(5)]
    cluster.put_secrets(paths)
    shutil.copy(get_path("keys/writer.keys"), get_path("keys/host.keys"))
    with open(get_path("host.toml"), "w") as output:
        output.write(open(get_path("client.toml")).read().replace("writer.keys", "host.keys"))
    previous_id = run("keys", "writer", "list").stdout.split()[0]
    new_id = run("keys", "writer", "add").stdout.strip()
    for step in ["writer", "activate", new_id], ["writer", "rewrite"], ["sign"], ["writer", "remove", "--force", previous_id]:
        run("keys", *step)
    host = "--config", get_path("host.toml")
    run("put", "control", *host, input_text="value", must_succeed=False)
    if not IS_CONTROL:
        run("keys", "writer", "add", "--from", get_path("keys/writer.keys"), *host, must_succeed=False)
    result = run("keys", "writer", "rewrite", *host, must_succeed=False)
    count = sum("unauthenticated" in run("get", path, must_succeed=False).stderr for path in paths)
    print("expected: 0 unreadable secrets; actual: %d, rewrite exits with %d" % (count, result.returncode))
    return int(count > 0)
run_test(check_merged_ring)
