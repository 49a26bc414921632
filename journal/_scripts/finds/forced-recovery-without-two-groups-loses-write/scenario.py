"""One site returns from a snapshot while two are down, and the operator runs the command that `status` names."""
from cluster import *

NOT_FOUND_RESULT = "exit 9"


def run_forced_recovery(cluster):
    cluster.start_cluster()
    paths = [path for path in (f"accounts/{index}" for index in range(500)) if 4 not in cluster.get_primary_groups(path)][:5]

    def put_values(value):
        for path in paths:
            if not wait_until(lambda: cluster.send_request(4, "POST", "data/" + path, {"data": {"value": value}})[0] == 200, 30):
                raise SetupError(f"put of {path} was not acknowledged")

    def read_values():
        results = [cluster.run_command("get", path, "--timeout", "4s", must_succeed=False) for path in paths]
        return [json.loads(result.stdout)["value"] if result.returncode == 0 else f"exit {result.returncode}" for result in results]

    def are_serving(*groups):
        return all(group["is_serving"] and all(node and node["is_caught_up"] for node in group["nodes"])
                   for group in cluster.get_status()["groups"] if group["id"] in groups)

    def find_named_command():
        return re.search(r"`sharevault (node force-recovery [^`]*)`", cluster.get_status()["groups"][0].get("problem", ""))

    directories = [f"{cluster.directory}/data/node-0-0-{member}" for member in range(10)]
    put_values("old")
    time.sleep(2)
    cluster.run_command("dev", "pause", "site:0")
    for directory in directories:
        shutil.copytree(directory, directory + ".snapshot")
    cluster.run_command("dev", "resume", "site:0")
    cluster.run_command("status", "--wait-healthy", "90s")

    log_message("site 3 is down; sites 0, 1 and 2 record the value 'new'")
    cluster.run_command("dev", "kill", "site:3")
    time.sleep(4)
    put_values("new")

    for site in (0, 1, 2):
        cluster.run_command("dev", "kill", f"site:{site}")
    if not IS_CONTROL:
        log_message("restoring site 0, and no other, from its snapshot")
        for directory in directories:
            shutil.rmtree(directory)
            os.rename(directory + ".snapshot", directory)
    for site in (3, 0):
        cluster.run_command("dev", "restart", f"site:{site}")
    named_command = wait_until(lambda: (match := find_named_command()) and re.search(r"group 1,2( |$)", match[1]) and match[1], 30)
    log_message("status names:", named_command, "; reads:", read_values())
    result = cluster.run_command("node", "force-recovery", "--without-group", "1,2", "--timeout", "60s", must_succeed=False)
    log_message("force-recovery exits with", result.returncode, (result.stdout + result.stderr).decode())
    wait_until(lambda: are_serving(0, 3), 15)
    values_after_force = read_values()
    log_message("reads:", values_after_force)
    for site in (1, 2):
        cluster.run_command("dev", "restart", f"site:{site}")
    wait_until(lambda: are_serving(0, 1, 2, 3, 4), 60)
    values_after_return = read_values()
    log_message("reads with all sites serving:", values_after_return)
    stale_counts = [sum(value in ("old", NOT_FOUND_RESULT) for value in values) for values in (values_after_force, values_after_return)]
    return stale_counts == [0, 0], (
        f"expected: with at most one restored site and no --accept-data-loss, each of {len(paths)} reads returns 'new' or refuses; "
        f"actual: {stale_counts[0]} stale after force-recovery, {stale_counts[1]} stale after sites 1 and 2 returned")


run_scenario(run_forced_recovery)
