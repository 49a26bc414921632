"""A node is killed, and one page of its last segment stays unreadable. Needs gcc."""
import glob
import os
import subprocess
import time

from cluster import SetupError, log_message, map_concurrently, run_scenario, wait_until

NODE_NAME, IDLE_SECONDS = "node-0-0-4", 15


def fail_one_page(cluster, is_control):
    injector = cluster.root_directory + "/fail_page"
    subprocess.run(["gcc", "-o", injector, os.path.dirname(os.path.abspath(__file__)) + "/fail_page.c"], check=True)
    cluster.start_cluster("--sites", "4")
    secrets = {}

    def overwrite_secrets():
        secrets.update({f"accounts/{index}": os.urandom(8000).hex() for index in range(150)})
        cluster.put_secrets(secrets)

    def list_segments():
        return sorted(glob.glob(cluster.get_data_directory(0, 4) + "/segment-*.log"))

    def get_segment_number():
        return int(os.path.basename(list_segments()[-1]).split("-")[2], 16)
    overwrite_secrets()
    time.sleep(4)
    with open(f"/proc/{cluster.get_process_id(NODE_NAME)}/cmdline") as file:
        node_command = file.read().rstrip("\0").split("\0")
    cluster.run_command("dev", "kill", "node:0/0/4")
    segment = max((path for path in list_segments() if len(glob.glob(path[:-4] + ".*")) == 1), key=os.path.getsize)
    log_message("size of the segment without a summary:", os.path.getsize(segment))
    node = subprocess.Popen([injector, "none" if is_control else segment, "8192", cluster.binary, *node_command[1:]], env={**os.environ, "GOMAXPROCS": "1"})
    cluster.child_processes.append(node)
    if not wait_until(lambda: len(cluster.get_status()["groups"][0]["members"]) == 10 and cluster.get_status()["groups"][0]["nodes"][4], 90):
        return 1, "expected: the node serves again; actual: it does not"
    log_message("healthy:", cluster.wait_until_healthy(40, must_succeed=False).returncode == 0, [n["items"] for n in cluster.get_status()["groups"][0]["nodes"]])
    overwrite_secrets()
    for path in list(secrets)[20:]:
        cluster.send_request("DELETE", "secret/metadata/" + path)
        del secrets[path]
    time.sleep(8)
    first_number = get_segment_number()
    time.sleep(IDLE_SECONDS)
    created_count = get_segment_number() - first_number
    log_message("readable:", sum(cluster.get_secret(path) == (200, value) for path, value in secrets.items()), "audit:", cluster.run_command("audit", must_succeed=False).returncode, [os.path.getsize(s) for s in list_segments()])
    return int(created_count > 10), f"expected: an idle node creates no segments; actual: {created_count} in {IDLE_SECONDS} s"


run_scenario(fail_one_page)
