"""Scrapes a gateway during its drain. CONTROL=1 sends no signal."""
import http.client, os, re, subprocess, time

from cluster import IS_CONTROL, run_scenario


def scrape_during_drain(cluster):
    cluster.start_cluster("--sites", "4")
    cluster.run_command("dev", "kill", "gateway:0")
    config_file = cluster.directory + "/config/gateway-0.toml"
    token_file = re.search(r"monitoring_token_file = ['\"](.*)['\"]", open(config_file).read())[1]
    token = open(os.path.join(os.path.dirname(config_file), token_file)).read().split()[0]

    def get_response(path):
        connection = cluster.open_connection(0)
        connection.request("GET", path, headers={"Authorization": "Bearer " + token})
        return connection.getresponse()

    def wait_for_readiness(expected_status):
        for _ in range(300):
            try:
                if get_response("/readyz").status == expected_status:
                    return
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.1)
        raise TimeoutError(f"/readyz never answered {expected_status}")

    gateway = subprocess.Popen([cluster.binary, "gateway", "--config", config_file, "--drain-time", "60s"], stderr=subprocess.DEVNULL)
    try:
        wait_for_readiness(200)
        if not IS_CONTROL:
            gateway.terminate()
            wait_for_readiness(503)
        actual = int(re.search(r"^sharevault_\w*ready (\d)", get_response("/metrics").read().decode(), re.M)[1])
    finally:
        gateway.kill()
        gateway.wait()
    return actual != int(IS_CONTROL), f"expected: ready {int(IS_CONTROL)}; actual: {actual}"


run_scenario(scrape_during_drain)
