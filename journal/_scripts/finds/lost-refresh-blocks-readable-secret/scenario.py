"""A refresh is accepted, and its dealer dies. Sites 2 and 3, and the 4 share homes in site 1, return from earlier snapshots.

CONTROL=1 leaves site 1 intact, so that the refresh keeps 8 shares. DETAILS=1 also replaces a site and drains a group.
"""
from lost_writes import *

PATH = "accounts/refreshed"


def run_lost_refresh(cluster):
    run, directory = cluster.run_command, cluster.directory
    cluster.start_cluster("--sites", "4")
    map_concurrently(lambda path: run("put", path, "--timeout", "30s", input_bytes=b"acknowledged"), [PATH] + [f"other/{index}" for index in range(10)])
    recipient = subprocess.run([cluster.binary, "backup-key", f"{directory}/backup.key"], capture_output=True, text=True, check=True).stdout.strip()
    run("export", f"{directory}/backup.age", "--recipient", recipient)
    directories = create_snapshots(cluster, [] if IS_CONTROL else cluster.get_positions(PATH, 1)[:4])
    interrupt_write(cluster, ["refresh", PATH], PATH)
    restore_snapshots(cluster, directories)
    if show_command(cluster, "get", PATH).stdout != b"acknowledged":
        return False, "expected: the secret is readable; actual: it is lost"
    show_command(cluster, "import", f"{directory}/backup.age", "--identity", f"{directory}/backup.key", "--overwrite")
    commands = [["status", "--wait-healthy", "30s"], ["rebuild", "--allow-unverified", "--stall-timeout", "30s"]]
    status, rebuild = map_concurrently(lambda arguments: show_command(cluster, *arguments), commands)
    refresh, delete = show_command(cluster, "refresh", PATH), show_command(cluster, "delete", PATH)
    read = show_command(cluster, "get", PATH)
    if os.environ.get("DETAILS") == "1":
        run("dev", "replace", "site:3")
        show_command(cluster, "rebuild", "--stall-timeout", "20s")
        run("dev", "kill", "site:3")
        log_message("write IDs:", subprocess.run([cluster.binary, "recover", "--key", f"{directory}/keys", "--writer-keys", f"{directory}/keys/writer.keys", "--path", PATH,
                                                  *glob.glob(cluster.get_data_directory(3, "*"))], capture_output=True, text=True).stderr[-500:])
        run("dev", "restart", "site:3")
        run("dev", "add-group", "--site", "4")
        show_command(cluster, "rebalance", "--drain-group", "2", "--stall-timeout", "20s")
    exit_codes = [result.returncode for result in (status, rebuild, refresh, delete, read)]
    return exit_codes == [0, 0, 0, 0, 9], f"expected: status, rebuild, refresh, delete and get exit with [0, 0, 0, 0, 9]; actual: {exit_codes}"


run_scenario(run_lost_refresh)
