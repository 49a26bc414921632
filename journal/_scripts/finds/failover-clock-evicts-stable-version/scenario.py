from cluster import *

paths = [f"accounts/k{index}" for index in range(40)]


def put_value(site, path, value):
    status, body = send_request(site, "POST", "data/" + path, {"data": {"value": value}})
    if status != 200:
        fail_setup(f"put of {path}: {status} {body}")


def run_retry_loops():
    for path in paths:
        put_value(1, path, "good")
    put_at = time.monotonic()
    time.sleep(45)
    if not os.environ.get("NO_FAILOVER"):
        run_command("dev", "kill", "site:4")
        run_command("dev", "kill", "site:5")
    set_clocks(list_site_processes(0), 0 if is_control else 90)
    time.sleep(max(20, put_at + 65 - time.monotonic()))
    evicted = []
    for path in paths:
        for attempt in range(4):  # A load balancer alternates between the gateways of one region.
            put_value(1 - attempt % 2, path, "bad")
        status, body = send_request(2, "GET", f"data/{path}?version=1")
        if status == 404:
            evicted.append(path)
        elif status != 200 or body["data"]["data"] != {"value": "good"}:
            fail_setup(f"read of {path}: {status} {body}")
    if evicted:
        print(evicted[0], "has the versions", sorted(send_request(2, "GET", "metadata/" + evicted[0])[1]["data"]["versions"]))
    print(f"expected: version 1, the latest for over 60 s, outlasts 4 quick puts on {len(paths)} paths; actual: evicted on {len(evicted)}")
    return 1 if evicted else 0


run_scenario(run_retry_loops, "--survival-goal", "region")
