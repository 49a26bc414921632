"""An undelete must succeed until the time that `get` prints for the deleted version."""
import re, time
from datetime import datetime
from cluster import IS_CONTROL, SetupError, run_scenario

RETENTION_SECONDS = 10


def run_undelete_scenario(cluster):
    cluster.start_cluster()
    cluster.run_command("settings", "set", "--mount", "--retention", f"{RETENTION_SECONDS}s")
    cluster.run_command("put", "accounts/1", input_text="first")
    cluster.run_command("delete", "accounts/1")
    if not IS_CONTROL:
        cluster.run_command("put", "accounts/1", input_text="second")
    message = cluster.run_command("get", "accounts/1", "--version", "1", must_succeed=False).stderr.strip()
    match = re.search(r"undelete restores it until (\S+)", message)
    if not match:
        raise SetupError(f"get printed no time: {message}")
    time.sleep(RETENTION_SECONDS + 15)
    remaining_seconds = datetime.fromisoformat(match[1].replace("Z", "+00:00")).timestamp() - time.time()
    exit_code = cluster.run_command("undelete", "accounts/1", "--versions", "1", must_succeed=False).returncode
    return exit_code == 0 or remaining_seconds <= 0, (
        f"expected: exit code 0 before the stated time; actual: exit code {exit_code}, {remaining_seconds:.0f} s before {match[0]!r}")


run_scenario(run_undelete_scenario)
