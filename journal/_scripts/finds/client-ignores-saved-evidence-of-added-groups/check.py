"""A client with the map file from before a growth ignores its saved replacement evidence."""
import shutil, time
from local_cluster import *


def check_evidence(cluster):
    run = cluster.run_command
    cluster.start_cluster("--sites", 4)
    shutil.copy(cluster.get_path("cluster.json"), cluster.get_path("deployed.json"))
    run("dev", "add-group", "--site", 4)
    run("rebalance", "--batch-ranges", 1024)
    if IS_CONTROL:
        shutil.copy(cluster.get_path("cluster.json"), cluster.get_path("deployed.json"))
    with open(cluster.get_path("operator.toml")) as source, open(cluster.get_path("deployed.toml"), "w") as output:
        output.write(source.read().replace("cluster.json", "deployed.json"))

    run("dev", "kill", "node:4/0/3")
    old_machine = cluster.root_directory + "/old-machine"
    shutil.copytree(cluster.directory, old_machine, ignore=shutil.ignore_patterns("data", "logs", "message-logs"))
    shutil.copytree(cluster.get_path("data/node-4-0-3"), old_machine + "/data/node-4-0-3")
    run("dev", "replace", "node:4/0/3")
    run("status", "--wait-healthy", "60s", "--config", cluster.get_path("deployed.toml"))
    with open(cluster.get_path("keys/node-4-0-3.pem")) as certificate, open(cluster.get_path("keys/operator.pem.revocations")) as saved:
        if certificate.read() not in saved.read():
            raise RuntimeError("the revocation file lacks the evidence")

    # The old machine boots, and reaches no other node.
    run("dev", "down")
    cluster.children.append(subprocess.Popen([cluster.binary, "node", "--config", old_machine + "/config/node-4-0-3.toml"], stderr=subprocess.DEVNULL))
    time.sleep(3)
    output = run("status", "--config", cluster.get_path("deployed.toml"), must_succeed=False).stdout
    summary = next((line for line in output.splitlines() if "nodes reachable" in line), "0 nodes reachable")
    print("expected: the client refuses the replaced machine, so 0 nodes are reachable; actual:", summary)
    return int(not summary.startswith("0 "))


run_test(check_evidence)
