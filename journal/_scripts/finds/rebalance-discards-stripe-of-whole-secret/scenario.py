"""East is lost, clients write during the failover, and `rebalance --lost-site` is interrupted. Each of those secrets
had 8 shares in each remaining region. `recover` counts those that one region still has.

With CONTROL=1 the run is omitted. With RESUME=1 a site then fails and returns, and the run is repeated.
"""
import glob, json, os, signal, subprocess, time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until

PATHS = ["accounts/%d" % index for index in range(1000)]
REGIONS = os.environ.get("REGIONS", "west,central,east").split(",")
SITES_PER_REGION = int(os.environ.get("SITES_PER_REGION", "3"))
SITES = [{"name": "%s-%d" % (region, 1 + index), "region": region} for region in REGIONS for index in range(SITES_PER_REGION)]


def write_topology(cluster):
    round_trips = [[0 if first is second else 5 if first["region"] == second["region"] else 30 for second in SITES] for first in SITES]
    topology_file = os.path.join(cluster.root_directory, "topology.json")
    with open(topology_file, "w") as output:
        json.dump({"sites": SITES, "rtt_ms": round_trips}, output)
    return topology_file


def list_lost_paths(cluster, lost_region):
    directories = [directory for index, site in enumerate(SITES) if site["region"] not in ("east", lost_region)
                   for directory in glob.glob("%s/copy/node-%d-*" % (cluster.root_directory, index))]
    result = subprocess.run([cluster.binary, "recover", "--key", cluster.get_path("keys"), "--writer-keys", cluster.get_path("keys/writer.keys"),
                             "--all", "--allow-stale", "--output", os.path.join(cluster.root_directory, "without-" + lost_region), *directories],
                            capture_output=True, text=True)
    lines = [json.loads(line) for line in result.stdout.splitlines()]
    if not lines:
        raise RuntimeError("recover printed no path: " + result.stderr[-500:])
    recovered = {line["path"] for line in lines if not line.get("error")}
    print_log("without", lost_region, len(recovered & set(PATHS)), "secrets are recovered", [line for line in lines if line.get("error")][:1])
    return set(PATHS) - recovered


def has_started_all_moves(cluster):
    return all(SITES[group]["region"] != "east" for primaries in cluster.load_map_file()["ranges"] for group in primaries)


def run_scenario(cluster):
    cluster.start_cluster("--topology", write_topology(cluster), "--survival-goal", "region")
    cluster.run_command("status", "--wait-healthy", "90s", is_quiet=True)
    cluster.run_command("dev", "kill", "region:east", "--wipe")
    if not wait_until(lambda: cluster.get_status()["failover"].get("phase") == "active", 60, 0.5):
        raise RuntimeError("east is not suspended after 60 s")
    cluster.put_secrets(PATHS)
    arguments = ["rebalance", "--batch-ranges", 1024, "--stall-timeout", "60s"]
    if not IS_CONTROL:
        first_version = cluster.load_map_file()["version"]
        process = cluster.start_command(*arguments, "--lost-site", ",".join(site["name"] for site in SITES if site["region"] == "east"))
        wait_until(lambda: process.poll() is not None or has_started_all_moves(cluster), 300, 0.01)
        process.kill()
        print_log("interrupted", cluster.load_map_file()["version"] - first_version, "maps later:", open(process.output_file).read()[-600:])
    time.sleep(5)
    process_ids = [cluster.get_process_id("node-%d-0-%d" % (index, member))
                   for index, site in enumerate(SITES) if site["region"] != "east" for member in range(10)]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", cluster.get_path("data"), cluster.root_directory + "/copy"], check=True)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    lost_count = len(set().union(*(list_lost_paths(cluster, region) for region in REGIONS if region != "east")))
    if os.environ.get("RESUME"):
        time.sleep(10)
        print_log(cluster.run_command("status", must_succeed=False, is_quiet=True).stdout[:900])
        cluster.run_command("dev", "kill", "site:1")
        time.sleep(3)
        print_log(len(cluster.list_unreadable_paths(PATHS)), "secrets are unreadable without site 1")
        cluster.run_command("dev", "restart", "site:1")
        cluster.run_command(*arguments, must_succeed=False)
        print_log(len(cluster.list_unreadable_paths(PATHS)), "secrets are unreadable after the repeated run")
        print_log(cluster.run_command("status", "--wait-healthy", "30s", must_succeed=False, is_quiet=True).stdout[:900])
    print("expected: 0 of %d secrets depend on one region; actual: %d" % (len(PATHS), lost_count))
    return int(lost_count > 0)


run_test(run_scenario)
