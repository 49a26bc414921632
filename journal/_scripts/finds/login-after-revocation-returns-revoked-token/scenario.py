"""A login that starts after `role revoke-tokens` has exited with 0 must be refused, or return a valid token."""
import http.client, json, time
from cluster import IS_CONTROL, SetupError, run_scenario


def send_auth_request(cluster, gateway_index, method, route, body=None, token=""):
    connection = http.client.HTTPSConnection(cluster.gateway_addresses[gateway_index], context=cluster.tls_context, timeout=30)
    connection.request(method, "/v1/auth/" + route, body and json.dumps(body), {"X-Vault-Token": token})
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def run_login_scenario(cluster):
    cluster.start_cluster()
    credential = {
        "role_id": cluster.run_command("role", "set", "billing", "--method", "approle", "--allow", "read:accounts").stdout.strip(),
        "secret_id": cluster.run_command("role", "secret-id", "create", "billing").stdout.strip(),
    }
    if send_auth_request(cluster, 3, "POST", "approle/login", credential)[0] != 200:
        raise SetupError("the first login failed")
    if not IS_CONTROL:
        cluster.run_command("dev", "partition", "site:3")
    cluster.run_command("role", "revoke-tokens", "billing")
    time.sleep(3)
    login_status, reply = send_auth_request(cluster, 3, "POST", "approle/login", credential)
    cluster.run_command("dev", "heal")
    if login_status != 200:
        return login_status == 503, f"expected: 503 or a valid token; actual: the login got {login_status}"
    time.sleep(5)
    statuses = [send_auth_request(cluster, index, "GET", "token/lookup-self", token=reply["auth"]["client_token"])[0] for index in range(5)]
    return 403 not in statuses, (f"expected: 503 or a valid token; actual: the login got 200 with lease_duration "
                                 f"{reply['auth']['lease_duration']}, and its token gets {statuses} at the 5 gateways")


run_scenario(run_login_scenario)
