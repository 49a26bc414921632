import glob
from bundle_cluster import BundleCluster
from local_cluster import *


class InPlaceCluster(BundleCluster):
    def install_bundle(self, address):
        """Starts the process from its bundle in the cluster directory."""
        if not os.path.exists(self.root_directory + "/hosts"):
            os.symlink(self.get_path("bundles"), self.root_directory + "/hosts")
        self.start_host(address)

    def restart_nodes(self):
        addresses = [address for groups in self.groups_by_site for address in groups[0]]
        for address in addresses:
            self.processes[address].terminate()
        for address in addresses:
            self.processes[address].wait(60)
        return [self.start_host(address) for address in addresses]


def run_scenario(cluster):
    cluster.start_cluster()
    cluster.run_command("put", "db/password", "--timeout", "30s", input_text="value")
    config_files = glob.glob(cluster.get_path("bundles/*/config/node-*.toml"))
    subprocess.run([cluster.binary, "keys", "node", "rotate", *config_files], check=True, capture_output=True)
    cluster.restart_nodes()
    subprocess.run([cluster.binary, "keys", "node", "retire", *config_files, "--wait", "3m"], check=True, capture_output=True)
    if not IS_CONTROL:
        print(cluster.run_init().stdout[:300])
    nodes = cluster.restart_nodes()
    result = cluster.run_command("get", "db/password", "--timeout", "30s", must_succeed=False)
    print(open(os.path.dirname(config_files[0]) + "/../output.log").readlines()[-1])
    exited_count = sum(node.poll() is not None for node in nodes)
    print("expected: 40 running nodes and the secret; actual: %d nodes exited, get exited with %d" % (exited_count, result.returncode))
    return int(exited_count > 0)


run_test(run_scenario, InPlaceCluster)
