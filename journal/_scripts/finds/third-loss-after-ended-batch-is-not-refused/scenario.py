"""Sites 4 and 5 drain in one batch. Sites 4 and 6 are lost. Before the rebuild, site 5 stops and is declared lost.

CONTROL=1 lets the rebuild finish before site 5 stops.
"""
import collections, os, time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until
from region_cluster import RegionCluster


def get_batch_versions(cluster_map):
    return collections.Counter(max(cluster_map["join_versions"][move["range"]]) for move in cluster_map.get("moves") or [])


def run_scenario(cluster):
    cluster.start_cluster("--sites", 7, "--placement", "uniform")
    paths = ["accounts/%d" % index for index in range(150)]
    cluster.put_secrets(paths)
    names = [site["name"] for site in cluster.load_map_file()["sites"]]
    rebalance = cluster.start_command("rebalance", "--drain-site", ",".join(names[4:6]), "--batch-ranges", 1024, "--bytes-per-second", 300)
    if not wait_until(lambda: cluster.load_map_file().get("moves"), 30, 0.005):
        raise RuntimeError("rebalance has published no move: " + open(rebalance.output_file).read())
    rebalance.kill()
    cluster_map = cluster.load_map_file()
    batch_version = cluster_map["version"]
    print_log("(source, remaining primaries of 4, 5, 6)", collections.Counter(
        (move["from"], tuple(sorted({4, 5, 6} & set(cluster_map["ranges"][move["range"]])))) for move in cluster_map["moves"]))
    time.sleep(3)
    cluster.kill_sites([4, 6])
    rebalance = cluster.start_command("rebalance", "--lost-site", names[4] + "," + names[6], "--batch-ranges", 1024,
                                      "--bytes-per-second", 10**8 if IS_CONTROL else 20000)
    def has_finished_moves():
        return IS_CONTROL is False and get_batch_versions(cluster.load_map_file())[batch_version] < len(cluster_map["moves"]) - sum(
            cluster_map["ranges"][move["range"]][move["stripe"]] == 6 for move in cluster_map["moves"])
    if not wait_until(lambda: has_finished_moves() or rebalance.poll() is not None, 70, 0.02):
        raise RuntimeError("no move has finished: " + open(rebalance.output_file).read()[-800:])
    time.sleep(2)
    rebalance.kill()
    print_log(open(rebalance.output_file).read()[-500:], get_batch_versions(cluster.load_map_file()))
    print_log("unreadable with site 5 up:", len(cluster.list_unreadable_paths(paths, 3)))
    cluster.kill_sites([5])
    result = cluster.run_command("rebalance", "--lost-site", names[5], "--stall-timeout", "8s", "--dry-run", must_succeed=False)
    if result.returncode == 0:
        rebalance = cluster.start_command("rebalance", "--lost-site", names[5], "--stall-timeout", "10s", "--max-queueing-delay", 0)
        wait_until(lambda: rebalance.poll() is not None, 12)
        print_log(rebalance.poll(), open(rebalance.output_file).read()[-600:])
    print_log("status:", cluster.get_status()["summary"]["service"])
    state = cluster.load_map_file()["groups"][5].get("state")
    cluster.run_on_sites("restart", [5])
    time.sleep(5)
    unreadable_paths = cluster.list_unreadable_paths(cluster.list_unreadable_paths(paths, 3), 2)
    print_log([cluster.send_request(0, "GET", "data/" + path) for path in unreadable_paths[:1]])
    print("expected: a refusal, or 150 readable secrets; actual: group 5 is %s, and %d are unreadable after its restart" % (state, len(unreadable_paths)))
    return int(result.returncode == 0 and bool(unreadable_paths))


run_test(run_scenario, RegionCluster)
