import glob
from bundle_cluster import BundleCluster
from local_cluster import *

NODE_NAME = "node-0-0-0"


class InPlaceCluster(BundleCluster):
    def install_bundle(self, address):
        """Starts the process from its bundle in the cluster directory."""
        if not os.path.exists(self.root_directory + "/hosts"):
            os.symlink(self.get_path("bundles"), self.root_directory + "/hosts")
        self.start_host(address)


def run_scenario(cluster):
    cluster.start_cluster()
    for index in range(5):
        cluster.run_command("put", "secret/%d" % index, "--timeout", "30s", input_text="value")
    address = cluster.groups_by_site[0][0][0]
    host_directory = cluster.get_path("bundles/" + address.split(":")[0])
    if not IS_CONTROL:
        config_file = "%s/config/%s.toml" % (host_directory, NODE_NAME)
        subprocess.run([cluster.binary, "keys", "node", "rotate", config_file], check=True)
        cluster.processes[address].terminate()
        cluster.processes[address].wait(60)
        cluster.start_host(address)
        subprocess.run([cluster.binary, "keys", "node", "retire", config_file, "--wait", "3m"], check=True)
        cluster.run_command("node", "wait", NODE_NAME, "--timeout", "2m")
    cluster.processes[address].terminate()
    cluster.processes[address].wait(60)
    old_disk = cluster.root_directory + "/old-disk"
    shutil.move(glob.glob("%s/**/state/%s" % (host_directory, NODE_NAME), recursive=True)[0], old_disk)

    def can_open_old_disk():
        """Passes every node key of the host, the bundles and the cluster directory to recover."""
        key_files = glob.glob("%s/**/%s*.nodekey*" % (cluster.root_directory, NODE_NAME), recursive=True)
        output = subprocess.run([cluster.binary, "recover", *["--key=" + file for file in key_files], "--writer-keys", cluster.get_path("keys/writer.keys"),
                                 "--path", "secret/0", old_disk], capture_output=True, text=True).stderr
        print_log("recover:", output.strip()[:600])
        return ".nodekey" in output.splitlines()[0]

    if not can_open_old_disk():
        raise RuntimeError("recover does not open the old disk before node replace")
    cluster.groups_by_site[0][0][0] = cluster.get_address(0, 99)
    cluster.write_inventory()
    cluster.run_command("node", "replace", NODE_NAME, "--id", "new-host", "--powered-off", "--inventory", cluster.inventory_file)
    print_log("bundle keys:", sorted(os.listdir(cluster.get_path("bundles/%s/keys" % address.split(":")[0]))))
    is_readable = can_open_old_disk()
    print("expected: a key opens the old disk after node replace; actual: %s" % ("one does" if is_readable else "none does"))
    return int(not is_readable)


run_test(run_scenario, InPlaceCluster)
