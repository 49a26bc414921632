"""A put that spans a pause of its gateway or CLI process erases later versions under a version limit that has since been raised."""
import random, signal, subprocess, time
from cluster import IS_CONTROL, run_scenario

PATH_COUNT = 80
COMMAND_COUNT = 30
ROUND_COUNT = 3


def start_paused_commands(cluster, directory):
    with open(cluster.root + "/value", "w") as file:
        file.write("stalled")
    started_at = time.monotonic()
    cluster.require_command("put", "warm-up", "--file", file.name)
    put_time, processes = time.monotonic() - started_at, []
    for index in range(PATH_COUNT, PATH_COUNT + COMMAND_COUNT):
        processes.append(subprocess.Popen([cluster.binary, "put", f"{directory}/{index}", "--file", file.name, "--timeout", "60s", "--dir", cluster.directory],
                                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(put_time * random.uniform(0.3, 1))
        processes[-1].send_signal(signal.SIGSTOP)
    return processes


def run_round(cluster, directory):
    cluster.require_command("settings", "set", "--mount", "--max-versions", "10" if IS_CONTROL else "1")
    time.sleep(5.5)
    processes = start_paused_commands(cluster, directory)
    connections, other = [cluster.open_connection(0) for _ in range(PATH_COUNT)], cluster.open_connection(1)
    assert cluster.send_request(connections[0], "POST", "data/warm-up", {"data": {"key": "first"}})[0] == 200
    for index, connection in enumerate(connections):
        cluster.start_request(connection, "POST", f"data/{directory}/{index}", {"data": {"key": "stalled"}})
        time.sleep(0.0005)
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    try:
        cluster.require_command("settings", "set", "--mount", "--max-versions", "10")
        time.sleep(5.5)  # The change has now reached all writers, by the manual.
        acknowledged = [[] for _ in connections + processes]
        for index, versions in enumerate(acknowledged):
            for value in ("a", "b"):
                status, body = cluster.send_request(other, "POST", f"data/{directory}/{index}", {"data": {"key": value}})
                if status == 200:
                    versions.append(body["data"]["version"])
    finally:
        cluster.signal_process("gateway-0", signal.SIGCONT)
        for process in processes:
            process.send_signal(signal.SIGCONT)
            process.wait()
    statuses = [cluster.read_response(connection)[0] for connection in connections] + [f"exit code {process.returncode}" for process in processes]
    assert sum(map(len, acknowledged)) > PATH_COUNT, "most puts through gateway 1 failed"
    lost_count = 0
    for index, versions in enumerate(acknowledged):
        lost = [version for version in versions if cluster.send_request(other, "GET", f"data/{directory}/{index}?version={version}")[0] == 404]
        if lost:
            print(f"{directory}/{index}: the stalled put answered {statuses[index]}, and versions {lost} answer 404")
        lost_count += len(lost)
    return lost_count


def run_rounds(cluster):
    cluster.start_servers()
    for round_index in range(ROUND_COUNT):
        if lost_count := run_round(cluster, f"round-{round_index}"):
            break
    print(f"expected: each version that was written 5 s after max_versions became 10 is retained; actual: {lost_count} erased")
    return int(lost_count > 0)


run_scenario(run_rounds)
