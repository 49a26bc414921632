"""A node starts while its latest log segment is unreadable, serves reads, and is restarted. Needs strace and root."""
import glob
import os
import signal
import subprocess
import time

from cluster import SetupError, log_message, map_concurrently, run_scenario, wait_until

NODE_NAME = "node-0-0-4"


def restart_unlinked_node(cluster, is_control):
    cluster.start_cluster("--sites", "4")
    secrets = {f"accounts/{index}": os.urandom(200).hex() for index in range(40)}
    cluster.put_secrets(secrets)
    cluster.wait_until_healthy()
    process_id = cluster.get_process_id(NODE_NAME)
    with open(f"/proc/{process_id}/cmdline") as file:
        node_command = file.read().rstrip("\0").split("\0")
    os.kill(process_id, signal.SIGTERM)
    if not wait_until(lambda: not cluster.get_process_id(NODE_NAME), 30, 0.1):
        raise SetupError("the node did not stop")
    segment = sorted(path for path in glob.glob(cluster.get_data_directory(0, 4) + "/message-log*/*"))[-1]
    injection = [] if is_control else ["-e", "inject=read,pread64:error=EIO"]
    tracer = subprocess.Popen(["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", os.devnull, "-P", segment, "-e", "trace=read,pread64",
                               *injection, cluster.binary, *node_command[1:]], env={**os.environ, "GOMAXPROCS": "1"})
    cluster.child_processes.append(tracer)  # With -D, this process is the node.
    for _ in range(12):
        map_concurrently(cluster.get_secret, secrets)
        time.sleep(1)
    print(cluster.run_command("status", must_succeed=False).stdout, flush=True)
    tracer.terminate()
    log_message("exit code of the node:", tracer.wait(30))
    cluster.run_command("dev", "up")
    cluster.wait_until_healthy()
    for _ in range(3):
        time.sleep(10)
        audit = cluster.run_command("audit", must_succeed=False)
    print(audit.stdout[-3000:], audit.stderr[-500:])
    return int(audit.returncode != 0), f"expected: audit exits with 0 after two clean restarts; actual: {audit.returncode}"


run_scenario(restart_unlinked_node)
