"""Destroys secrets of which a site that has returned from a snapshot still holds the items from before a refresh."""
import glob
from cluster import *

PATHS = [f"accounts/{index}" for index in range(200)]
WAIT_SECONDS = 12


def count_items(cluster):
    status = json.loads(cluster.run_command("status", "--json", must_succeed=False).stdout)
    return sum(node["items"] for group in status["groups"] for node in group["nodes"])


def scenario(cluster):
    cluster.put_secrets(1, PATHS)
    time.sleep(3)
    directories = glob.glob(cluster.get_path("data", "node-3-0-?"))
    cluster.run_dev("pause", "site:3")
    for directory in directories:
        subprocess.run(["cp", "-a", directory, directory + ".old"], check=True)
    cluster.run_dev("resume", "site:3")
    cluster.run_command("status", "--wait-healthy", "60s")
    cluster.run_command("refresh", "--max-age", "0")
    cluster.run_dev("kill", "site:3")
    for directory in [] if IS_CONTROL else directories:
        shutil.rmtree(directory)
        os.rename(directory + ".old", directory)
    cluster.run_dev("restart", "site:3")
    time.sleep(45)
    log_step("items before the destroy:", count_items(cluster))
    cluster.destroy_secrets(1, PATHS)
    time.sleep(WAIT_SECONDS)
    item_count = count_items(cluster)
    return item_count == 0, f"{item_count} items"


run_scenario(scenario, f"no item {WAIT_SECONDS} s after the destroy of all secrets")
