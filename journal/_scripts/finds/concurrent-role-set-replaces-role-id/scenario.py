"""Two overlapping `role set` commands for a new name both succeed, and the second ends the first one's credentials."""
import random, signal, subprocess, time
from cluster import IS_CONTROL, run_scenario

TRIAL_COUNT = 150


def run_trial(cluster, name, command_time):
    arguments = ["role", "set", name, "--method", "approle", "--allow", "read:accounts"]
    if IS_CONTROL:
        cluster.require_command(*arguments)
    first, second = (subprocess.Popen([cluster.binary, *arguments, "--dir", cluster.directory], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) for _ in range(2))
    time.sleep(command_time * random.uniform(0.1, 0.9))
    second.send_signal(signal.SIGSTOP)
    try:
        role_id = first.communicate()[0].strip()
        if first.returncode:
            return None
        credential = {"role_id": role_id, "secret_id": cluster.require_command("role", "secret-id", "create", name).strip()}
        status, body = cluster.send_request(cluster.open_connection(0), "POST", "/v1/auth/approle/login", credential)
        if status != 200:
            return None
    finally:
        second.send_signal(signal.SIGCONT)
        second_id = second.communicate()[0].strip()
    if second.returncode or second_id == role_id:
        return None
    time.sleep(2)
    connection = cluster.open_connection(0)
    login_status = cluster.send_request(connection, "POST", "/v1/auth/approle/login", credential)[0]
    token_status = cluster.send_request(connection, "GET", "/v1/auth/token/lookup-self", token=body["auth"]["client_token"])[0]
    return f"both exited with 0 with different IDs; the working secret ID now gets {login_status}, and its token {token_status}"


def run_trials(cluster):
    cluster.start_servers()
    started_at = time.monotonic()
    cluster.require_command("role", "set", "first", "--method", "approle", "--allow", "read:accounts")
    command_time = time.monotonic() - started_at
    for trial in range(TRIAL_COUNT):
        if failure := run_trial(cluster, f"role-{trial}", command_time):
            break
    print(f"expected: one role ID, or exit code 3; actual after {trial + 1} trials: {failure or 'as expected'}")
    return int(bool(failure))


run_scenario(run_trials)
