"""MODE=kill (default) kills one `token list` at a time; MODE=concurrent runs 24 at once. CONTROL=1 has no expired token."""
import os, subprocess, time

from cluster import IS_CONTROL, run_scenario


def list_tokens_during_outage(cluster):
    cluster.start_cluster("--sites", "4", *(["--netns"] if os.environ.get("MODE") == "concurrent" else []))
    assert cluster.send_request(cluster.open_connection(0), "POST", "data/accounts/42", {"data": {"a": "b"}})[0] == 200
    cluster.run_command("token", "create", "short", "--allow", "read:*", "--ttl", "1h" if IS_CONTROL else "1s")
    time.sleep(2)
    for site in (2, 3):
        cluster.run_command("dev", "pause", f"site:{site}")
    time.sleep(3)

    def read_statuses():
        return [cluster.send_request(cluster.open_connection(site), "GET", "data/accounts/42")[0] for site in (0, 1)]

    def start_listing():
        return subprocess.Popen([cluster.binary, "token", "list", "--dir", cluster.directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    assert read_statuses() == [200, 200]
    for kill_delay in (0.5, 1.15, 1.3):
        if os.environ.get("MODE") == "concurrent":
            processes = [start_listing() for _ in range(24)]
        else:
            processes = [start_listing()]
            time.sleep(kill_delay)
            processes[0].kill()
        exit_codes = [process.wait() for process in processes]
        probe_exit_code = start_listing().wait()
        print("token list exit codes:", exit_codes, "next token list:", probe_exit_code)
        if probe_exit_code:
            break
    time.sleep(32)  # Exceeds the default token_max_age_seconds.
    statuses = read_statuses()
    return statuses != [200, 200], f"expected: both surviving gateways answer 200; actual: {statuses}"


run_scenario(list_tokens_during_outage)
