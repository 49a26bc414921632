"""Callers disconnect from a paused gateway, and settle their puts by a check-and-set. CONTROL=1 does not pause that gateway."""
import json, time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, run_scenario


def settle_abandoned_puts(cluster):
    cluster.start_cluster("--sites", "4")

    def write_conditionally(path):
        for _ in range(3):
            current = cluster.run_command("get", path, "--json", "--timeout", "700ms", must_succeed=False)
            version = json.loads(current.stdout)["version"] if current.returncode == 0 else 1
            if cluster.run_command("put", path, "--cas", str(version), "--timeout", "1s", input='{"a":"new"}', must_succeed=False).returncode == 0:
                return version + 1

    settled_count, overwritten = 0, []
    for round_index in range(4):
        paths = [f"accounts/{round_index}/{index}" for index in range(8)]
        requests = [(path, cluster.open_connection(0)) for path in paths for _ in range(3)]
        for path, connection in requests[::3]:
            assert cluster.send_request(connection, "POST", "data/" + path, {"data": {"a": "first"}})[0] == 200
        for site in (1, 2, 3):
            cluster.run_command("dev", "pause", f"gateway:{site}")
        start_time = time.monotonic()
        for path, connection in requests:
            cluster.start_request(connection, "POST", "data/" + path, {"data": {"a": "abandoned"}})
        time.sleep(0.5)
        if not IS_CONTROL:
            cluster.run_command("dev", "pause", "gateway:0")
        for _, connection in requests:
            connection.close()
        with ThreadPoolExecutor(len(paths)) as pool:
            versions = list(pool.map(write_conditionally, paths))
        for site in (1, 2, 3):
            cluster.run_command("dev", "resume", f"gateway:{site}")
        time.sleep(0.4)
        cluster.run_command("dev", "resume", "gateway:0")
        print(f"round {round_index}: all gateways run again after {time.monotonic() - start_time:.1f} s")
        time.sleep(4)
        for path, version in zip(paths, versions):
            if version:
                settled_count += 1
                data = cluster.send_request(cluster.open_connection(1), "GET", "data/" + path)[1]["data"]
                if data["metadata"]["version"] != version:
                    overwritten.append(path)
                    print(f"{path}: the check-and-set wrote version {version}; version {data['metadata']['version']} is {data['data']}")
    assert settled_count
    return bool(overwritten), f"expected: {settled_count} settled paths keep their value; actual: abandoned puts overwrote {len(overwritten)}"


run_scenario(settle_abandoned_puts)
