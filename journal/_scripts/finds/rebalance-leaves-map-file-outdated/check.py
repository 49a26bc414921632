"""A `rebalance` that publishes nothing leaves cluster.json outdated, and `init` then refuses."""
import shutil
from bundle_cluster import BundleCluster
from local_cluster import *


def check_map_file(cluster):
    run = cluster.run_command
    cluster.groups_by_site[1].append(cluster.list_addresses(1, 1))
    cluster.start_cluster()
    second_directory = shutil.copytree(cluster.directory, cluster.root_directory + "/second-operator")
    run("rebalance", "--drain-group", 1, "--batch-ranges", 1024, *([] if IS_CONTROL else ["--config", second_directory + "/operator.toml"]))
    version = json.loads(run("rebalance", "--json", is_quiet=True).stdout)["map_version"]
    del cluster.groups_by_site[1][0]
    exit_code = cluster.run_init(must_succeed=False).returncode
    file_version = cluster.load_map_file().get("version", 0)
    print("expected: cluster.json has version %d, and init succeeds; actual: version %d, and init exits with %d" % (version, file_version, exit_code))
    return int(file_version != version and exit_code != 0)


run_test(check_map_file, BundleCluster)
