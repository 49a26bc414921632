"""A refused put leaves items, and no gateway runs. CONTROL=1 omits the put."""
import time

from cluster import IS_CONTROL, run_scenario


def refresh_after_refused_put(cluster):
    cluster.start_cluster()
    run = cluster.run_command
    run("certificate", "issue", "dealer", "--allow", "write:*", "--output-directory", cluster.directory)
    run("put", "accounts/1", input="value")
    for site in range(5):
        run("dev", "kill", f"gateway:{site}")
    for site in (3, 4):
        run("dev", "pause", f"site:{site}")
    if not IS_CONTROL:
        assert run("put", "accounts/2", input="value", must_succeed=False).returncode == 4
    for site in (3, 4):
        run("dev", "resume", f"site:{site}")
    time.sleep(3)
    run("status", "--wait-healthy", "30s")
    result = run("refresh", "--config", cluster.directory + "/dealer.toml", "--max-age", "0", must_succeed=False)
    return "undecided write" in result.stdout + result.stderr, f"expected: refresh exits with 0; actual: {result.returncode}, {result.stdout!r}"


run_scenario(refresh_after_refused_put)
