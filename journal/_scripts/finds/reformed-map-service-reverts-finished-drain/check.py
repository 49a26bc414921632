"""An emptied map service, no reachable node and an older cluster directory revert a finished drain."""
import shutil, time
from local_cluster import *


def check_map_history(cluster):
    run = cluster.run_command
    cluster.start_cluster("--sites", 6)
    earlier_paths = ["earlier/%d" % index for index in range(100)]
    cluster.put_secrets(earlier_paths)
    second_directory = cluster.root_directory + "/second-operator"
    shutil.copytree(cluster.directory, second_directory, ignore=shutil.ignore_patterns("data", "logs", "message-logs", "*.sock"))
    second_operator = ["--config", second_directory + "/operator.toml"]
    run("rebalance", "--drain-group", "4,5", "--batch-ranges", 1024)
    drained_version = cluster.load_map_file()["version"]
    later_paths = ["later/%d" % index for index in range(100)]
    cluster.put_secrets(later_paths)

    # An outage of all sites, in which the map service loses its majority.
    run("dev", "down")
    for site in range(3):
        shutil.rmtree(cluster.get_path("data/map-%d" % site))
    if IS_CONTROL:
        run("dev", "up")
    else:
        for site in range(3):
            cluster.children.append(subprocess.Popen(
                [cluster.binary, "map-service", "--config", cluster.get_path("config/map-%d.toml" % site)], stderr=subprocess.DEVNULL))
        time.sleep(3)
    run("map-service", "configure", "--former-servers-stopped", *second_operator, must_succeed=IS_CONTROL)
    # Each call publishes one version. The addresses stay, so that `dev up` can start the nodes.
    for member, address in enumerate(cluster.load_map_file()["groups"][0]["addresses"]):
        run("map", "set-address", "0/%d" % member, address, *second_operator, must_succeed=False)
    for process in cluster.children:
        process.terminate()
        process.wait()
    run("dev", "up")
    run("status", *second_operator, must_succeed=False)
    time.sleep(10)
    print(run("map", "show", is_quiet=True).stdout)
    latest = json.loads(run("map", "show", "--json", is_quiet=True).stdout)
    states = [group.get("state", "active") for group in latest["groups"][4:]]
    paths = earlier_paths + later_paths
    unreadable_count = len(cluster.list_unreadable_paths(paths))
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        statuses = list(pool.map(lambda path: cluster.send_request(0, "POST", "data/" + path, {"data": {"value": path}})[0], earlier_paths))
    if states != ["removed"] * 2:
        run("rebalance", "--lost-group", "4,5", "--stall-timeout", "10s", must_succeed=False)
    print("expected: groups 4 and 5 stay removed after map version %d; actual: version %d has them %s, %d of 200 reads and %d of 100 puts fail"
          % (drained_version, latest["version"], states, unreadable_count, sum(status != 200 for status in statuses)))
    return int(states != ["removed"] * 2)


run_test(check_map_history)
