"""Fixture for an `init` cluster with gateways, which install-host installs below DESTDIR."""
import glob, os, ssl, subprocess
from bundle_cluster import BundleCluster
from local_cluster import print_log


class HostedCluster(BundleCluster):
    def __init__(self, binary):
        super().__init__(binary)
        self.gateways_by_site = {0: [self.get_address(0, 4), self.get_address(0, 5)]}
        self.release_directory = os.path.dirname(self.binary)

    def write_inventory(self):
        super().write_inventory()
        with open(self.inventory_file) as source:
            text = source.read()
        for site, addresses in self.gateways_by_site.items():
            text = text.replace('name = "site-%d"\n' % site, 'name = "site-%d"\ngateways = %r\n' % (site, addresses))
        with open(self.inventory_file, "w") as output:
            output.write(text)

    def get_host_directory(self, address):
        return os.path.join(self.root_directory, "roots", address.split(":")[0], "etc/sharevault")

    def install_host(self, address):
        """Runs install-host, and then starts and stops the units as systemd would."""
        host = address.split(":")[0]
        root = os.path.join(self.root_directory, "roots", host)
        link = root + "/usr/local/bin/sharevault"  # An equal file prevents a copy of the binary.
        os.makedirs(os.path.dirname(link), exist_ok=True)
        subprocess.run(["ln", "-sf", self.binary, link], check=True)
        subprocess.run([self.release_directory + "/install-host", self.get_path("bundles/" + host)], env=dict(os.environ, DESTDIR=root), check=True)
        directory = self.get_host_directory(host)
        units = open(directory + "/units").read().split()
        for (other_host, unit), process in list(self.processes.items()):
            if other_host == host and unit not in units:
                process.terminate()
                process.wait()
        for unit in units:
            if (host, unit) in self.processes and self.processes[host, unit].poll() is None:
                continue
            kind, instance = unit[len("sharevault-"):-len(".service")].split("@")
            process = self.processes[host, unit] = subprocess.Popen(
                [self.binary, "map-service" if kind == "map" else kind, "--config", "%s/config/%s-%s.toml" % (directory, kind, instance)],
                stdout=open(root + "/output.log", "a"), stderr=subprocess.STDOUT, env=dict(os.environ, GOMAXPROCS="2"))
            self.children.append(process)

    def install_hosts(self):
        import concurrent.futures
        with concurrent.futures.ThreadPoolExecutor(12) as pool:
            list(pool.map(self.install_host, sorted(os.listdir(self.get_path("bundles")))))

    def stop_hosts(self, predicate, signal_number=15):
        selected = [process for (host, unit), process in self.processes.items() if predicate(host, unit)]
        for process in selected:
            process.send_signal(signal_number)
        for process in selected:
            process.wait()
