"""A version that was written under the limit 1 by a fast clock does not count as stable."""
import os, struct, subprocess, time
from cluster import IS_CONTROL, run_scenario


def check_stable_version(cluster):
    library, offset_file = cluster.root + "/shift_clock.so", cluster.root + "/offset"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, os.path.dirname(os.path.abspath(__file__)) + "/shift_clock.c"], check=True)
    with open(offset_file, "wb") as file:
        file.write(struct.pack("q", 0 if IS_CONTROL else 3600))
    cluster.start_servers()
    cluster.require_command("settings", "set", "--mount", "--max-versions", "1")
    cluster.require_command("put", "accounts/1", input="good", env=dict(os.environ, LD_PRELOAD=library, CLOCK_OFFSET_FILE=offset_file))
    cluster.require_command("settings", "set", "--mount", "--max-versions", "3")
    time.sleep(63)
    for _ in range(5):
        cluster.require_command("put", "accounts/1", input="bad")
    result = cluster.run_command("get", "accounts/1", "--version", "1")
    print(f"expected: version 1, the latest for 63 s, survives a retry loop; actual: exit code {result.returncode}, {(result.stdout + result.stderr).strip()}")
    return {0: 0, 9: 1}.get(result.returncode, 2)


run_scenario(check_stable_version)
