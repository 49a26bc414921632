"""A gateway pauses between the stores and the accept of its puts, during a rotation. CONTROL=1 resumes it first."""
import time

from cluster import IS_CONTROL, run_scenario


def rotate_during_puts(cluster):
    cluster.start_cluster("--sites", "4")
    run = cluster.run_command
    connections = {f"accounts/{index}": cluster.open_connection(0, 120) for index in range(8)}
    for path, connection in connections.items():
        assert cluster.send_request(connection, "POST", "data/earlier/" + path, {"data": {"a": "first"}})[0] == 200
    old_id, new_id = run("keys", "writer", "list").stdout.split()[0], run("keys", "writer", "add").stdout.strip()
    for site in (2, 3):
        run("dev", "pause", f"site:{site}")
    for path, connection in connections.items():
        cluster.start_request(connection, "POST", "data/" + path, {"data": {"a": "second"}})
    time.sleep(0.05)
    run("dev", "pause", "gateway:0")
    for site in (2, 3):
        run("dev", "resume", f"site:{site}")
    if IS_CONTROL:
        run("dev", "resume", "gateway:0")
        time.sleep(3)
    run("keys", "writer", "activate", new_id)
    run("keys", "writer", "rewrite")
    run("keys", "sign")
    start_time = time.monotonic()
    removal = run("keys", "writer", "remove", old_id, must_succeed=False)
    print(f"remove: exit code {removal.returncode} after {time.monotonic() - start_time:.1f} s {removal.stderr}")
    run("dev", "resume", "gateway:0")
    statuses = [connection.getresponse().status for connection in connections.values()]
    time.sleep(3)
    unreadable = [path for path in connections if "unauthenticated" in run("get", path, must_succeed=False).stderr]
    return bool(unreadable), f"expected: no unreadable secret; actual: {len(unreadable)} of 8, after puts with the statuses {statuses}"


run_scenario(rotate_during_puts)
