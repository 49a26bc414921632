"""A put over a soft-deleted secret is accepted, and its writer dies. Sites 2 and 3, and the 4 share homes in site 1, return from earlier snapshots.

CONTROL=1 leaves site 1 intact, so that the put keeps 8 shares.
"""
from lost_writes import *

PATH = "accounts/deleted"


def run_lost_put(cluster):
    run = cluster.run_command
    cluster.start_cluster("--sites", "4")
    live_paths = [f"accounts/{index}" for index in range(10)]
    map_concurrently(lambda path: run("put", path, "--timeout", "30s", input_bytes=b"acknowledged"), [PATH] + live_paths)
    with open(f"{cluster.directory}/deleter.toml", "w") as file:
        file.write("delete_retention_seconds = 30\n" + cluster.read_file("client.toml"))
    run("delete", PATH, config_file=file.name)
    deleted_at = time.monotonic()
    directories = create_snapshots(cluster, [] if IS_CONTROL else cluster.get_positions(PATH, 1)[:4])
    interrupt_write(cluster, ["put", PATH, "--timeout", "10m"], PATH)
    restore_snapshots(cluster, directories)
    time.sleep(max(0, deleted_at + 65 - time.monotonic()))  # The retention, 20 s until the expiry, and a margin.
    if show_command(cluster, "get", PATH).returncode != (0 if IS_CONTROL else 4):
        raise SetupError("the put was not accepted, or has not lost its items")
    listing = show_command(cluster, "list", "accounts", "--timeout", "15s")
    listed_count = len(set(listing.stdout.decode().split()) & set(live_paths))

    def recover_secret(*options):
        return subprocess.run([cluster.binary, "recover", "--key", f"{cluster.directory}/keys", "--writer-keys", f"{cluster.directory}/keys/writer.keys",
                               "--path", PATH, *options, *glob.glob(f"{cluster.directory}/data/node-*")], capture_output=True, text=True)

    run("dev", "down")
    warnings = recover_secret().stderr
    log_message(warnings[-500:], "recovered after the retention:", [recover_secret("--write-id", write_id).stdout for write_id in set(re.findall("[0-9a-f]{32}", warnings))])
    return listing.returncode == 0 and listed_count == 10, f"expected: list exits with 0 and has 10 intact paths; actual: exit code {listing.returncode}, {listed_count} paths"


run_scenario(run_lost_put)
