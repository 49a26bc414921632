"""Two copies of a cluster directory add a group with index 4. One is published, and the other is then stopped.

RESTART=1 afterwards restarts the nodes of the published group.
"""
import re
from bundle_cluster import BundleCluster
from local_cluster import *

OBSERVATION_SECONDS = 100


def check_foreign_group(cluster):
    def get_verdict():
        lines = cluster.run_command("status", must_succeed=False, is_quiet=True).stdout.splitlines()
        return next((line for line in lines if line.startswith("collector")), "no verdict")

    def is_proof_current():
        match = re.search(r"proved until (\d+)s ago", get_verdict())
        return bool(match) and int(match.group(1)) <= 20

    def add_group(site, should_start):
        addresses = cluster.list_addresses(site, 1)
        cluster.groups_by_site[site].append(addresses)
        cluster.run_init()
        for address in addresses if should_start else []:
            cluster.install_bundle(address)
        return addresses

    cluster.start_cluster()
    cluster.run_command("put", "secret", input_text="value")
    original_directory, cluster.directory = cluster.directory, cluster.directory + "-copy"
    shutil.copytree(original_directory, cluster.directory)
    foreign_addresses = add_group(1, not IS_CONTROL)
    cluster.groups_by_site[1].pop()
    cluster.directory = original_directory
    published_addresses = add_group(2, True)
    time.sleep(5)
    cluster.run_command("rebalance")
    time.sleep(20)
    if not wait_until(is_proof_current, 60, 2):
        raise RuntimeError("the proof is not current after the rebalance: " + get_verdict())
    for address in [] if IS_CONTROL else foreign_addresses:
        cluster.processes[address].terminate()
    time.sleep(30)
    is_current = wait_until(is_proof_current, OBSERVATION_SECONDS - 30, 2)
    verdict = get_verdict()
    if os.environ.get("RESTART") == "1":
        print_log(verdict, json.dumps(cluster.get_status()["collectors"]))
        for address in published_addresses:
            cluster.processes[address].terminate()
            cluster.processes[address].wait()
            cluster.start_host(address)
        wait_until(is_proof_current, 40, 2)
        print_log("after the restart:", get_verdict())
    print("expected: a proof that is at most 20 s old; actual:", verdict)
    return int(not is_current)


run_test(check_foreign_group, BundleCluster)
