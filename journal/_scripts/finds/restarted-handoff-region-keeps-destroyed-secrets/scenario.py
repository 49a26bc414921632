"""Destroys secrets while their two handoff groups are stopped, during the outage of another region."""
import glob
from cluster import *

PATHS = [f"accounts/{index}" for index in range(600)]
WAIT_SECONDS = 70


def list_recoverable_paths(cluster):
    """Returns the paths that `recover` reads from copies of the disks of region c, whose nodes keep running."""
    copy = tempfile.mkdtemp(dir=cluster.work_directory)
    for directory in glob.glob(cluster.get_path("data", "node-[45]-*")):
        subprocess.run(["cp", "-r", directory, copy], stderr=subprocess.DEVNULL)
    result = cluster.run_command("recover", "--key", cluster.get_path("keys"), "--all", "--output", copy + "-output",
                                 "--writer-keys", cluster.get_path("keys", "writer.keys"),
                                 *glob.glob(os.path.join(copy, "*")), must_succeed=False)
    entries = [json.loads(line) for line in result.stdout.splitlines()]
    return {entry["path"] for entry in entries if entry["status"] == "recovered"}


def scenario(cluster):
    cluster.run_dev("kill", "region:a")
    time.sleep(15)
    cluster.put_secrets(2, PATHS)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_dev("kill", "region:c")
        time.sleep(4)
    # A path with a primary group in region c needs that region, so its destroy is refused.
    with ThreadPoolExecutor(200) as pool:
        statuses = pool.map(lambda path: cluster.send_request(2, "DELETE", "metadata/" + path), PATHS)
        destroyed = {path for path, status in zip(PATHS, statuses) if status == 204}
    log_step(len(destroyed), "of", len(PATHS), "destroys were acknowledged")
    if not destroyed:
        raise RuntimeError("no destroy succeeded")
    time.sleep(10)
    if not IS_CONTROL:
        cluster.run_dev("restart", "region:c")
    time.sleep(WAIT_SECONDS)
    log_step("the gateway of region c answers", cluster.send_request(4, "GET", "data/" + min(destroyed)))
    cluster.print_status()
    recovered = destroyed & list_recoverable_paths(cluster)
    return not recovered, f"{len(recovered)} of {len(destroyed)} destroyed secrets were recovered"


topology = {"sites": [{"name": f"{region}{index}", "region": region} for region in "abc" for index in (1, 2)],
            "rtt_ms": [[0 if row == column else 1 for column in range(6)] for row in range(6)]}
with tempfile.NamedTemporaryFile("w", suffix=".json") as topology_file:
    json.dump(topology, topology_file)
    topology_file.flush()
    run_scenario(scenario, f"no destroyed secret on the disks of nodes that returned {WAIT_SECONDS} s ago",
                 "--topology", topology_file.name, "--placement", "uniform", "--survival-goal", "region")
