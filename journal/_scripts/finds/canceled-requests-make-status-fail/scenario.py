"""Callers that disconnect early make `status` report that a whole cluster fails."""
import time
from cluster import IS_CONTROL, run_scenario


def check_status(cluster):
    cluster.start_servers()
    cluster.require_command("status", "--wait-healthy", "60s")
    connection, success_count = cluster.open_connection(0), 0
    for index in range(100):
        assert cluster.send_request(connection, "POST", f"data/accounts/{index}", {"data": {"key": "value"}})[0] == 200
        success_count += 1
        if index % 10 == 0:
            canceled = cluster.open_connection(0)
            cluster.start_request(canceled, "POST", f"data/canceled/{index}", {"data": {"key": "value"}})
            if IS_CONTROL:
                assert cluster.read_response(canceled)[0] == 200
            canceled.close()
    time.sleep(2)
    result = cluster.run_command("status")
    print(result.stdout[:600])
    print(f"expected: exit code 0, as {success_count} of 100 awaited puts succeeded; actual: {result.returncode}, {result.stdout.splitlines()[0]}")
    return int(result.returncode != 0)


run_scenario(check_status)
