"""An empty --bound-cidr, as from an unset variable, creates a token or a role that works from any address."""
import time
from cluster import IS_CONTROL, run_scenario


def check_bindings(cluster):
    cluster.start_servers()
    network, connection, unbound = "" if not IS_CONTROL else "192.0.2.0/24", cluster.open_connection(0), []
    assert cluster.send_request(connection, "POST", "data/accounts/1", {"data": {"key": "value"}})[0] == 200
    created = cluster.run_command("token", "create", "billing", "--allow", "read:accounts", "--bound-cidr", network)
    if created.returncode == 0 and cluster.send_request(connection, "GET", "data/accounts/1", token=created.stdout.strip())[0] == 200:
        unbound.append("token")
    role_command = ["role", "set", "web", "--method", "approle", "--allow", "read:accounts", "--bound-cidr"]
    credential = {"role_id": cluster.require_command(*role_command, "192.0.2.0/24").strip(),
                  "secret_id": cluster.require_command("role", "secret-id", "create", "web").strip()}
    assert cluster.send_request(connection, "POST", "/v1/auth/approle/login", credential)[0] == 403
    cluster.run_command(*role_command, network)
    time.sleep(2)
    if cluster.send_request(connection, "POST", "/v1/auth/approle/login", credential)[0] == 200:
        unbound.append("role")
    print(f"expected: --bound-cidr {network!r} is refused, or admits no loopback address; actual: unbound {unbound}")
    return int(bool(unbound))


run_scenario(check_bindings)
