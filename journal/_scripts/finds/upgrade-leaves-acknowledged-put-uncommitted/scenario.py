"""RELEASED_BINARY acknowledges a put without its commit. After the upgrade, two sites fail."""
import concurrent.futures
from cluster import *


def run_upgrade(cluster):
    def kill_gateways():
        for site in range(5):
            os.kill(cluster.get_process_id(f"gateway-{site}"), signal.SIGKILL)

    new_binary, cluster.binary = cluster.binary, os.environ["RELEASED_BINARY"]
    cluster.start_cluster()
    paths = [path for path in (f"a/{index}" for index in range(99)) if {0, 1} <= set(cluster.get_primary_groups(path))][:12]
    for path in paths:
        if cluster.send_request(0, "POST", "data/" + path, {"data": {"value": path}})[0] != 200:
            raise SetupError(f"put of {path} was not acknowledged")
    if IS_CONTROL:
        time.sleep(1)
    kill_gateways()
    log_message("status before the upgrade:", cluster.run_command("status", must_succeed=False).returncode)
    cluster.run_command("dev", "down")
    cluster.binary = new_binary
    cluster.start_cluster()
    kill_gateways()
    time.sleep(12)
    log_message("status after the upgrade:", cluster.run_command("status", must_succeed=False).returncode)
    for site in (0, 1):
        cluster.run_command("dev", "kill", f"site:{site}")
    with concurrent.futures.ThreadPoolExecutor(len(paths)) as executor:
        exit_codes = list(executor.map(lambda path: cluster.run_command("get", path, must_succeed=False).returncode, paths))
    return not any(exit_codes), f"expected: every get exits with 0; actual: {exit_codes}"


run_scenario(run_upgrade)
