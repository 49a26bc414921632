import json, os, signal, sys, time

sys.dont_write_bytecode = True
from cluster import run_scenario


def check_worker_report(cluster):
    cluster.start_cluster()
    grant = "read+write+delete:*" if os.environ.get("CONTROL") == "1" else "read+write:*"
    cluster.run_command("certificate", "issue", "restricted", "--allow", grant, "--output-directory", f"{cluster.directory}/keys")
    config_file = f"{cluster.directory}/config/gateway-0.toml"
    config = open(config_file).read().replace("keys/gateway-0.", "keys/restricted.")
    open(config_file, "w").write(config)
    for site in range(5):
        cluster.run_command("dev", "kill", f"gateway:{site}")
    cluster.run_command("dev", "restart", "gateway:0")
    time.sleep(3)
    gateway_pid = int(open(f"{cluster.directory}/run/gateway-0.pid").readline())
    for path in ("accounts/earlier", "accounts/last"):
        time.sleep(1)
        response = cluster.send_request(0, "POST", f"data/{path}", {"data": {"key": "value"}})
        assert response[0] == 200, response
    os.kill(gateway_pid, signal.SIGKILL)
    cluster.run_command("dev", "restart", "gateway:0")

    config = open(f"{cluster.directory}/client.toml").read()
    open(f"{cluster.directory}/client.toml", "w").write("delete_retention_seconds = 1\n" + config)
    cluster.run_command("put", "accounts/deleted", input="value")
    cluster.run_command("delete", "accounts/deleted")
    time.sleep(45)
    status = cluster.run_command("status", "--json", check=False)
    reported_count = json.loads(status.stdout)["nodes_without_worker"]
    has_expired = cluster.run_command("undelete", "accounts/deleted", check=False).returncode == 9

    if os.environ.get("REPLACE") == "1":
        for member in range(10):
            for site in range(5):
                cluster.run_command("dev", "replace", f"node:{site}/0/{member}")
            time.sleep(3)
            report = cluster.run_command("status", "--wait-healthy", "60s").stdout
        print(report)
        for path in ("accounts/earlier", "accounts/last"):
            response_status = cluster.send_request(0, "GET", f"data/{path}")[0]
            if response_status != 200:
                print(f"expected: GET {path} answers 200 after the replacements; actual: {response_status}")
                return 1
    print("expected: a 1 s retention expires within 45 s, or status reports nodes without a worker; "
          f"actual: expired={has_expired}, nodes_without_worker={reported_count}, status exit code {status.returncode}")
    return 0 if has_expired or reported_count or status.returncode else 1


run_scenario(check_worker_report)
