"""`node replace --inventory` takes the address of a removed group that the inventory still lists."""
from bundle_cluster import BundleCluster
from local_cluster import *


def check_address(cluster):
    run = cluster.run_command
    cluster.groups_by_site[1].append(cluster.list_addresses(1, 1))
    cluster.start_cluster()
    run("rebalance", "--drain-group", 1, "--batch-ranges", 1024)
    members = cluster.groups_by_site[1][1]
    cluster.processes[members[7]].kill()
    expected_address = members[7] = cluster.get_address(1, 77)
    if IS_CONTROL:
        del cluster.groups_by_site[1][0]
    cluster.write_inventory()
    result = run("node", "replace", "node-1-1-7", "--id", "ticket-1", "--powered-off", "--inventory", cluster.inventory_file,
                 must_succeed=IS_CONTROL)
    actual_address = json.loads(run("map", "show", "--json", is_quiet=True).stdout)["groups"][2]["addresses"][7]
    print("expected: the address %s or a refusal; actual: exit code %d, and the map has %s" % (expected_address, result.returncode, actual_address))
    return int(result.returncode == 0 and actual_address != expected_address)


run_test(check_address, BundleCluster)
