"""A paused gateway signs a mount change after its caller has disconnected, over a later acknowledged change."""
import random, signal, time
from cluster import IS_CONTROL, run_scenario

TRIAL_COUNT = 300
REQUEST_COUNT = 8


def run_trial(cluster, other):
    connections = [cluster.open_connection(0) for _ in range(REQUEST_COUNT)]
    for connection in connections:
        cluster.start_request(connection, "POST", "config", {"max_versions": 1})
    time.sleep(random.uniform(0, 0.004))
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    try:
        time.sleep(0.01)
        for connection in connections:
            connection.close()
        if IS_CONTROL:
            cluster.signal_process("gateway-0", signal.SIGCONT)
        time.sleep(0.1)
        assert cluster.send_request(other, "POST", "config", {"max_versions": 10})[0] == 204
        assert cluster.send_request(other, "GET", "config")[1]["data"]["max_versions"] == 10
    finally:
        cluster.signal_process("gateway-0", signal.SIGCONT)
    time.sleep(0.12)
    return cluster.send_request(other, "GET", "config")[1]["data"]["max_versions"]


def run_trials(cluster):
    cluster.start_servers()
    other = cluster.open_connection(1)
    for trial in range(TRIAL_COUNT):
        if (limit := run_trial(cluster, other)) != 10:
            break
    for value in "abc":
        assert cluster.send_request(other, "POST", "data/accounts/1", {"data": {"key": value}})[0] == 200
    versions = sorted(cluster.send_request(other, "GET", "metadata/accounts/1")[1]["data"]["versions"])
    print(f"expected: max_versions 10, and 3 puts retain 3 versions; actual: max_versions {limit} after trial {trial + 1}, versions {versions}")
    return int(limit != 10)


run_scenario(run_trials)
