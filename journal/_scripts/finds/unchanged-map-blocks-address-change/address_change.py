"""Four machines die in each of 3 groups of a cluster whose map has never changed. One disk of each moves to a new address."""
import os, shutil
from bundle_cluster import BundleCluster
from local_cluster import IS_CONTROL, run_test, wait_until


def test_address_change(cluster):
    def get_state_directory(address):
        return os.path.join(cluster.root_directory, "hosts", address.split(":")[0], "state")

    cluster.groups_by_site.append([cluster.list_addresses(4, 0)])
    cluster.start_cluster()
    cluster.run_command("put", "secret", input_text="first")
    if IS_CONTROL:  # Any earlier publication.
        cluster.run_command("map", "set-address", "4/0", cluster.groups_by_site[4][0][0])
    for site in range(3):
        for address in cluster.groups_by_site[site][0][6:]:
            cluster.processes[address].kill()
            cluster.processes[address].wait()
    cluster.run_command("map-service", "status")
    new_addresses = [cluster.get_address(site, 99) for site in range(3)]
    for site, address in enumerate(new_addresses):
        members = cluster.groups_by_site[site][0]
        shutil.move(get_state_directory(members[6]), get_state_directory(address))
        members[6] = address
        cluster.write_inventory()
        node = "%d/6" % site
        result = cluster.run_command("map", "set-address", node, address, must_succeed=False)
        if result.returncode != 0:
            replacement = cluster.run_command("node", "replace", node, "--id", "ticket-1", "--powered-off", "--without-majority",
                                              "--inventory", cluster.inventory_file, must_succeed=False)
            print("expected: a new address can be published; actual: set-address exits with %d, and node replace with %d" % (result.returncode, replacement.returncode))
            return int(replacement.returncode != 0)
    cluster.run_init()
    for address in new_addresses:
        cluster.install_bundle(address)
    is_writable = wait_until(lambda: cluster.run_command("put", "secret", input_text="second", must_succeed=False).returncode == 0, 90, 2)
    print("expected: puts resume; actual: they", "resume" if is_writable else "fail")
    return int(not is_writable)


run_test(test_address_change, BundleCluster)
