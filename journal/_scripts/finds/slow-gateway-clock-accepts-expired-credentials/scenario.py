"""A gateway whose clock steps back accepts tokens and secret IDs that have expired, also at that gateway."""
import os, struct, subprocess, time
from cluster import IS_CONTROL, run_scenario


def check_expiries(cluster):
    library, offset_file = cluster.root + "/shift_clock.so", cluster.root + "/offset"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, os.path.dirname(os.path.abspath(__file__)) + "/shift_clock.c"], check=True)
    with open(offset_file, "wb") as file:
        file.write(bytes(8))
    cluster.start_servers()
    cluster.require_command("dev", "restart", "gateway:0", env=dict(os.environ, LD_PRELOAD=library, CLOCK_OFFSET_FILE=offset_file))
    cluster.require_command("status", "--wait-healthy", "60s")
    slow, correct = cluster.open_connection(0), cluster.open_connection(1)
    assert cluster.send_request(slow, "POST", "data/accounts/1", {"data": {"key": "value"}})[0] == 200
    role_id = cluster.require_command("role", "set", "web", "--method", "approle", "--allow", "read:accounts", "--max-ttl", "4s").strip()
    credential = {"role_id": role_id, "secret_id": cluster.require_command("role", "secret-id", "create", "web", "--ttl", "4s").strip()}
    login_token = cluster.send_request(correct, "POST", "/v1/auth/approle/login", credential)[1]["auth"]["client_token"]
    token = cluster.require_command("token", "create", "billing", "--allow", "read:accounts", "--ttl", "4s").strip()

    def list_accepted(connection):
        statuses = {"token": cluster.send_request(connection, "GET", "data/accounts/1", token=token)[0],
                    "login token": cluster.send_request(connection, "GET", "data/accounts/1", token=login_token)[0],
                    "secret ID": cluster.send_request(connection, "POST", "/v1/auth/approle/login", credential)[0]}
        return [name for name, status in statuses.items() if status == 200]

    assert len(list_accepted(slow)) == 3
    time.sleep(6)
    assert not list_accepted(slow)
    with open(offset_file, "r+b") as file:
        file.write(struct.pack("q", 0 if IS_CONTROL else -240))
    time.sleep(35)  # It exceeds token_max_age_seconds, so the gateway has since received the nodes' time.
    assert not list_accepted(correct)
    accepted = list_accepted(slow)
    print(f"expected: no credential works 37 s after its expiry; actual: accepted {accepted}")
    return int(bool(accepted))


run_scenario(check_expiries)
