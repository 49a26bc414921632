"""A cluster of 3 regions of 2 sites, with faults, a checked load and availability probes."""
import base64, collections, concurrent.futures, glob, hashlib, itertools, json, os, random, shutil, signal, subprocess, threading, time
from local_cluster import Cluster, print_log, wait_until

REGION_SITES = {"west": (0, 1), "central": (2, 3), "east": (4, 5)}
SITE_NAMES = ["w1", "w2", "c1", "c2", "e1", "e2", "n1", "n2"]


class RegionCluster(Cluster):
    def start_regions(self, goal, *options, path_count=300):
        sites = [{"name": "%s-%d" % (region, number), "region": region} for region in REGION_SITES for number in (1, 2)]
        round_trips = [[0 if first is second else 4 if first["region"] == second["region"] else 16 for second in sites] for first in sites]
        topology_file = os.path.join(self.root_directory, "topology.json")
        with open(topology_file, "w") as output:
            json.dump({"sites": sites, "rtt_ms": round_trips}, output)
        self.start_cluster("--topology", topology_file, "--survival-goal", goal, "--placement", "uniform", *options)
        self.paths = ["accounts/%d" % index for index in range(path_count)]
        self.lock, self.sequence = threading.Lock(), itertools.count()
        self.floors, self.values, self.refused_values = collections.Counter(), {}, set()
        self.counts, self.violations, self.threads, self.stop_event = collections.Counter(), [], [], threading.Event()
        if self.list_failing_paths(self.put_checked, self.paths, (0, 2, 4, 0)):
            raise RuntimeError("the preload failed")

    def add_violation(self, *details):
        self.violations.append(details)
        print_log("VIOLATION", *details)

    def record_version(self, path, version, value, min_version, gateway_index):
        with self.lock:
            if version < min_version or self.values.setdefault((path, version), value) != value or value in self.refused_values:
                self.add_violation(path, self.describe_path(path), "gateway", gateway_index, "version", version, "minimum", min_version, value[:40])
            self.floors[path] = max(self.floors[path], version)

    def get_checked(self, path, gateway_index):
        floor = self.floors[path]
        status, body = self.send_request(gateway_index, "GET", "data/" + path)
        self.counts["get", status] += 1
        if status == 200:
            value = body["data"]["data"]["value"]
            if value != create_value(path, value.split()[1]):
                self.add_violation(path, "corrupt", value)
            self.record_version(path, body["data"]["metadata"]["version"], value, floor, gateway_index)
        elif status == 404 and floor:
            self.add_violation(path, "not found, expected version", floor)
        return status, body

    def put_checked(self, path, gateway_index):
        floor, value = self.floors[path], create_value(path, next(self.sequence))
        status, body = self.send_request(gateway_index, "POST", "data/" + path, {"data": {"value": value}})
        self.counts["put", status] += 1
        if status == 200:
            self.record_version(path, body["data"]["version"], value, floor + 1, gateway_index)
        elif status == 503:
            self.refused_values.add(value)
        return status, body

    def start_load(self, interval_seconds=0.08):
        def run_worker(gateway_index):
            while not self.stop_event.wait(interval_seconds):
                random.choice([self.get_checked, self.get_checked, self.put_checked])(random.choice(self.paths), gateway_index)
        self.stop_event.clear()
        self.threads = [threading.Thread(target=run_worker, args=(index % 6,), daemon=True) for index in range(24)]
        for thread in self.threads:
            thread.start()

    def stop_load(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def list_failing_paths(self, send_operation, paths, gateway_indexes):
        for gateway_index in gateway_indexes:
            with concurrent.futures.ThreadPoolExecutor(64) as pool:
                results = list(pool.map(lambda path: send_operation(path, gateway_index), paths))
            self.last_errors = [result for result in results if result[0] != 200]
            paths = [path for path, result in zip(paths, results) if result[0] != 200]
        return paths

    def describe_path(self, path, cluster_map=None):
        """Returns the sites of the primary groups of path, with source>target for a moving stripe."""
        cluster_map = cluster_map or self.load_map_file()
        index = int.from_bytes(hashlib.sha256(base64.b64decode(cluster_map["salt"]) + path.encode()).digest()[:2], "big") >> 6
        get_name = lambda group: SITE_NAMES[cluster_map["groups"][group]["site"]]
        names = [get_name(group) for group in cluster_map["ranges"][index]]
        for move in cluster_map.get("moves") or []:
            if move["range"] == index:
                names[move["stripe"]] = get_name(move["from"]) + ">" + names[move["stripe"]]
        return " ".join(sorted(names))

    def probe_paths(self, label, gateway_indexes, paths=None, probes_puts=True):
        """Returns the paths that every one of gateway_indexes refuses to read, and to put."""
        paths, results, cluster_map = paths or self.paths, [], self.load_map_file()
        report = self.get_status()
        print_log("PROBE", label, {name: report.get(name) for name in ("readable_fraction", "writable_fraction", "moving_ranges", "reachable_nodes")},
                  report["failover"].get("suspended_sites"), report["failover"].get("phase"))
        for send_operation in (self.get_checked, self.put_checked)[:1 + probes_puts]:
            results.append(self.list_failing_paths(send_operation, paths, gateway_indexes))
            print_log("   ", send_operation.__name__, "failed for %d of %d" % (len(results[-1]), len(paths)),
                      dict(collections.Counter(self.describe_path(path, cluster_map) for path in results[-1])), str(self.last_errors[:1])[:260])
        return results

    def signal_sites(self, sites, signal_number):
        for site in sites:
            for pid_file in glob.glob(self.get_path("run/node-%d-*.pid" % site)) + glob.glob(self.get_path("run/gateway-%d.pid" % site)):
                try:
                    process_id = int(open(pid_file).read().split()[0])
                    if self.directory in open("/proc/%d/cmdline" % process_id).read():
                        os.kill(process_id, signal_number)
                except OSError:
                    pass

    def run_on_sites(self, verb, sites, *options):
        for site in sites:
            self.run_command("dev", verb, *options, "site:%d" % site, must_succeed=False, is_quiet=True)
        print_log(verb, sites)

    def kill_sites(self, sites):
        self.signal_sites(sites, signal.SIGKILL)
        self.run_on_sites("kill", sites)

    def get_phase(self):
        failover = self.get_status()["failover"]
        return failover.get("phase"), failover.get("suspended_sites")

    def wait_for_suspension(self, region, timeout_seconds=30):
        def is_suspended():
            phase, sites = self.get_phase()
            return phase == "active" and region + "-1" in (sites or [])
        is_reached = wait_until(is_suspended, timeout_seconds, 0.3)
        print_log("suspension of", region, is_reached)
        return is_reached

    def wait_healthy(self, timeout="90s"):
        result = self.run_command("status", "--wait-healthy", timeout, must_succeed=False, is_quiet=True)
        print_log("healthy" if result.returncode == 0 else "UNHEALTHY " + result.stdout[:1800])
        return result.returncode == 0

    def freeze_map_files(self):
        """Gives each process a private copy of the map file, as a bundle does. It applies at the next start."""
        name = "bundle-%d.json" % time.time_ns()
        shutil.copy(self.get_path("cluster.json"), self.get_path(name))
        for config_file in glob.glob(self.get_path("config/node-*.toml")) + glob.glob(self.get_path("config/gateway-*.toml")):
            content = open(config_file).read().replace("../cluster.json", "../" + name)
            with open(config_file, "w") as output:
                output.write(content)

    def save_snapshot(self, sites):
        self.signal_sites(sites, signal.SIGSTOP)
        time.sleep(0.2)
        for site in sites:
            for directory in glob.glob(self.get_path("data/node-%d-?-?" % site)):
                shutil.rmtree(directory + ".snapshot", ignore_errors=True)
                subprocess.run(["cp", "-a", "--sparse=always", directory, directory + ".snapshot"], check=True)
        self.signal_sites(sites, signal.SIGCONT)
        print_log("saved snapshot", sites)

    def restore_snapshot(self, sites):
        for site in sites:
            for directory in glob.glob(self.get_path("data/node-%d-?-?" % site)):
                shutil.rmtree(directory)
                os.rename(directory + ".snapshot", directory)
        print_log("restored snapshot", sites)

    def drop_packets(self, sites, direction):
        """With --netns, drops the packets into ("in"), out of ("out") or across ("both") sites until `dev heal`."""
        block, groups = json.load(open(self.get_path("dev.json")))["address_block"], self.load_map_file()["groups"]
        subnets = {group["site"]: group["addresses"][0].split(":")[0].rsplit(".", 1)[0] + ".0/24" for group in groups}
        for site in subnets:
            if direction in ("both", "in" if site in sites else "out"):
                sources = ", ".join(subnet for other, subnet in subnets.items() if (other in sites) != (site in sites))
                subprocess.run(["nsenter", "--net=/run/netns/sharevault-%s-site%d" % (block, site), "nft", "-f", "-"], check=True, text=True,
                               input="table ip outage {\nchain input {\ntype filter hook input priority 0;\nip saddr { %s } drop\n}\n}\n" % sources)
        print_log("drop", sites, direction)

    def print_summary(self):
        print_log(sum(self.counts.values()), "operations", sorted(self.counts.items()), "violations", len(self.violations))
        subprocess.run("grep -hE 'panic|fatal|level=ERROR' %s/logs/*.log | cut -c30-220 | sort | uniq -c | sort -rn | head -5" % self.directory, shell=True)


def create_value(path, number):
    return "%s %s %s" % (path, number, hashlib.sha256(("%s%s" % (path, number)).encode()).hexdigest() * 5)
