"""Wipes a node while a peer that holds its checkpoints is paused for over 1 minute. CONTROL=1 shortens the pause."""
import time

from cluster import IS_CONTROL, run_scenario

OWNER, PEER = "node:3/0/6", "node:3/0/7"


def wipe_node_with_paused_peer(cluster):
    cluster.start_cluster()
    cluster.wait_until_healthy()
    cluster.put_secrets([f"initial/{index}" for index in range(20)])
    cluster.run_command("dev", "kill", "collector")
    # A checkpoint is sent every 5 s. It must reach the socket of a paused peer before that connection times out.
    peers = [PEER, "node:3/0/0", "node:3/0/3"]
    for peer in peers:
        cluster.run_command("dev", "pause", peer)
        time.sleep(1.7)
    time.sleep(2)
    cluster.run_command("dev", "kill", "--wipe", OWNER)
    cluster.run_command("dev", "restart", "collector")
    cluster.run_command("dev", "restart", OWNER)
    time.sleep(1 if IS_CONTROL else 62)
    for peer in peers:
        cluster.run_command("dev", "resume", peer)
    time.sleep(8)
    output = cluster.run_command("audit", must_succeed=False, timeout_seconds=30).stdout.decode()
    print(output)
    is_violated = "\nviolated " in output
    return not is_violated, f"expected: no violation after a declared loss; actual: {'a violation' if is_violated else 'none'}"


run_scenario(wipe_node_with_paused_peer)
