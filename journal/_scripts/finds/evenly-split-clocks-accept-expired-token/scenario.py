"""Two of four sites are down, and the clock of a third is 10 minutes slow."""
import time
from clock_cluster import ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, run_test


def run_scenario(cluster):
    def get_read_status(gateway_index, token):
        cluster.token = token
        return cluster.send_request(gateway_index, "GET", "data/app/key")[0]

    def create_token(lifetime):
        return cluster.run_command("token", "create", "app", "--allow", "read:app", "--ttl", lifetime, is_quiet=True).stdout.strip()

    cluster.start_cluster("--sites", "4")
    cluster.put_secrets(["app/key"])
    expired_token, lasting_token = create_token("5s"), create_token("1h")
    time.sleep(7)
    assert get_read_status(0, expired_token) == 403
    if not IS_CONTROL:
        for site in (2, 3):
            cluster.run_command("dev", "kill", f"site:{site}")
    cluster.set_clock_offset(list_site_processes(0), -600)
    time.sleep(8)
    expired_statuses, lasting_statuses = ([get_read_status(index, token) for index in (0, 1)] for token in (expired_token, lasting_token))
    print(f"expected: 403 or 503 for the expired token, and 200 for the other; actual: {expired_statuses} and {lasting_statuses}")
    return int(200 in expired_statuses) or (0 if lasting_statuses == [200, 200] else 2)


run_test(run_scenario, ClockCluster)
