"""Fixture for a cluster that runs from the bundles of `sharevault init`, with one loopback address for each host."""
import collections, concurrent.futures, glob, http.client, json, os, random, re, shutil, signal, ssl, subprocess, sys, tempfile, threading, time, traceback

IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.time()
SOURCE_DIRECTORY = os.environ.get("SOURCE_DIRECTORY", ".")


def print_log(*values):
    print("[%5.1f]" % (time.time() - START_TIME), *values, flush=True)


def wait_until(condition, timeout_seconds, interval_seconds=1):
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        if condition():
            return True
        time.sleep(interval_seconds)
    return False


class Cluster:
    def __init__(self, binary, site_count=5, root_directory=None):
        self.root_directory = root_directory or tempfile.mkdtemp()
        self.directory = self.root_directory + "/cluster"
        self.inventory_file = self.root_directory + "/inventory.toml"
        self.prefix, self.port = "127.%d" % random.randrange(130, 250), random.randrange(21000, 29000)
        self.groups = {site: [self.list_hosts(site, 0)] for site in range(site_count)}
        self.map_servers = {site: self.get_host(site, 2) for site in range(3)}
        self.collectors = {site: self.get_host(site, 3) for site in range(2)}
        self.gateways = {0: [self.get_host(0, 4)], 1: [self.get_host(1, 4)]}
        self.monitors = {0: self.get_host(0, 6)}
        self.expected_values, self.process_ids, self.token = {}, {}, None
        self.select_release(binary)

    def select_release(self, binary):
        self.binary = os.path.abspath(binary)
        self.release_directory = tempfile.mkdtemp(dir=self.root_directory)
        shutil.copy(SOURCE_DIRECTORY + "/deploy/install-host", self.release_directory)
        shutil.copytree(SOURCE_DIRECTORY + "/deploy/systemd", self.release_directory + "/systemd")
        # The processes start from self.binary, so the hosts need no copy of it.
        open(self.release_directory + "/sharevault", "w").close()

    def get_host(self, site, index):
        return "%s.%d.%d" % (self.prefix, site, index)

    def list_hosts(self, site, group_index):
        return [self.get_host(site, 10 + 10 * group_index + member) for member in range(10)]

    def write_inventory(self):
        lines = ["format_version = 1", 'state_directory = "state"']
        for site, groups in self.groups.items():
            lines += ["[[site]]", 'name = "site-%d"' % site, 'region = "region-%d"' % site]
            for key, hosts in (("collector", self.collectors), ("map_server", self.map_servers), ("monitor", self.monitors)):
                lines += ['%s = "%s:%d"' % (key, hosts[site], self.port)] if site in hosts else []
            lines += ["gateways = " + json.dumps(["%s:%d" % (host, self.port) for host in self.gateways.get(site, [])])]
            for hosts in groups:
                members = ['{ rack = "r%d", address = "%s:%d" }' % (index, host, self.port) for index, host in enumerate(hosts)]
                lines += ["[[site.group]]", "members = [%s]" % ", ".join(members)]
        with open(self.inventory_file, "w") as output:
            output.write("\n".join(lines) + "\n")

    def run_command(self, *arguments, must_succeed=True, line_count=1, input_text="", directory=None, timeout_seconds=400):
        location = [] if directory == "" else ["--dir", directory or self.directory]
        result = subprocess.run([self.binary, *map(str, arguments), *location], input=input_text, capture_output=True, text=True, timeout=timeout_seconds)
        if line_count:
            lines = (result.stdout + result.stderr if result.returncode else result.stderr + result.stdout).strip().splitlines()[-line_count:]
            print_log(" ".join(map(str, arguments)).replace(self.root_directory, "")[:110], "-> exit code", result.returncode, "\n    ".join(line[:600] for line in lines))
        if must_succeed and result.returncode:
            raise RuntimeError("%s exited with %d, expected 0: %s%s" % (arguments[:4], result.returncode, result.stdout[-2500:], result.stderr[-2500:]))
        return result

    def run_init(self, **options):
        self.write_inventory()
        return self.run_command("init", self.inventory_file, **options)

    def get_host_path(self, host, name=""):
        return "%s/hosts/%s/etc/sharevault/%s" % (self.root_directory, host, name)

    def list_bundles(self):
        return sorted(os.listdir(self.directory + "/bundles"))

    def is_running(self, host):
        try:
            with open("/proc/%d/cmdline" % self.process_ids[host]) as command_file:
                return self.root_directory in command_file.read()
        except (KeyError, OSError):
            return False

    def install_bundles(self, hosts=None, should_start=True):
        def install_bundle(host):
            subprocess.run([self.release_directory + "/install-host", self.directory + "/bundles/" + host], check=True,
                           env=dict(os.environ, DESTDIR="%s/hosts/%s" % (self.root_directory, host)))
        hosts = hosts or self.list_bundles()
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(install_bundle, hosts))
        self.stop_hosts([host for host in hosts if not os.path.getsize(self.get_host_path(host, "units"))])
        if should_start:
            self.start_hosts(hosts)

    def start_hosts(self, hosts):
        for host in hosts:
            for unit in [] if self.is_running(host) else open(self.get_host_path(host, "units")).read().split():
                kind, instance = unit[len("sharevault-"):-len(".service")].split("@")
                self.process_ids[host] = subprocess.Popen(
                    [self.binary, "map-service" if kind == "map" else kind, "--config", self.get_host_path(host, "config/%s-%s.toml" % (kind, instance))],
                    stdin=subprocess.DEVNULL, stdout=open(self.get_host_path(host, "output.log"), "a"), stderr=subprocess.STDOUT, env=dict(os.environ, GOMAXPROCS="2")).pid

    def signal_hosts(self, hosts, signal_number):
        for host in hosts:
            if self.is_running(host):
                os.kill(self.process_ids[host], signal_number)

    def stop_hosts(self, hosts, signal_number=signal.SIGTERM):
        self.signal_hosts(hosts, signal_number)
        if not wait_until(lambda: not any(map(self.is_running, hosts)), 40, 0.1):
            raise RuntimeError("hosts still run 40 s after the signal: %s" % list(filter(self.is_running, hosts)))
        time.sleep(0.3 if hosts else 0)

    def wipe_host(self, host):
        self.stop_hosts([host], signal.SIGKILL)
        shutil.rmtree(self.get_host_path(host, "state"))

    def start_cluster(self):
        self.run_init()
        self.install_bundles()
        self.run_command("bootstrap")
        self.run_command("status", "--wait-healthy", "2m")

    def create_token(self):
        self.token = self.run_command("token", "create", "t%d" % random.randrange(10**6), "--allow", "read+write+delete:*", line_count=0).stdout.strip()

    def send_request(self, method, path, body=None, host=None, token=None):
        context = ssl.create_default_context(cafile=self.directory + "/ca.pem")
        connection = http.client.HTTPSConnection(host or self.gateways[0][0], self.port, context=context, timeout=40)
        try:
            connection.request(method, path, body and json.dumps(body), {"X-Vault-Token": token or self.token, "Authorization": "Bearer " + (token or self.token)} if path.startswith("/metrics") else {"X-Vault-Token": token or self.token})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()

    def put_secrets(self, paths):
        def put_secret(path):
            value = os.urandom(150).hex()
            for _ in range(30):
                status, body = self.send_request("POST", "/v1/secret/data/" + path, {"data": {"value": value}})
                if status == 200:
                    self.expected_values[path] = value
                    return
                time.sleep(0.5)
            raise RuntimeError("put of %s answered %d, expected 200: %s" % (path, status, body))
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(put_secret, paths))

    def list_bad_reads(self, host=None):
        def read_secret(path):
            status, body = self.send_request("GET", "/v1/secret/data/" + path, host=host)
            actual = json.loads(body)["data"]["data"]["value"] if status == 200 else None if status == 404 else "error"
            return None if actual == self.expected_values[path] else (path, status, body[:200])
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            failures = list(filter(None, pool.map(read_secret, list(self.expected_values))))
        print_log("bad reads:", len(failures), "of", len(self.expected_values), failures[:2])
        return failures

    def run_audit(self, site=0, *options, line_count=14):
        host = self.collectors[site]
        with open(self.root_directory + "/latest.json", "w") as map_file:
            map_file.write(self.run_command("map", "show", "--json", line_count=0).stdout)
        name = open(self.get_host_path(host, "units")).read().strip()[len("sharevault-"):-len(".service")].replace("@", "-")
        return self.run_command("audit", "--map", map_file.name, "--authority", self.get_host_path(host, "ca.pem"), *options,
                                directory=self.get_host_path(host, "state/" + name), must_succeed=False, line_count=line_count)

    def count_shares(self):
        """Returns how many live secrets have each tuple of share counts by site, from copies of the running nodes' disks."""
        entries_by_path = collections.defaultdict(list)
        for groups in self.groups.values():
            with tempfile.TemporaryDirectory(dir=self.root_directory) as directory:
                keys = []
                for host in filter(self.is_running, sum(groups, [])):
                    self.signal_hosts([host], signal.SIGSTOP)
                    subprocess.run(["cp", "-r", *glob.glob(self.get_host_path(host, "state/node-*")), directory])
                    self.signal_hosts([host], signal.SIGCONT)
                    keys += ["--key", glob.glob(self.get_host_path(host, "keys/*.nodekey"))[0]]
                result = subprocess.run([self.binary, "recover", *keys, "--allow-unverified", "--all", "--output", directory + "/output", *glob.glob(directory + "/node-*")], capture_output=True, text=True)
            for entry in map(json.loads, result.stdout.splitlines()):
                match = re.search(r"the disks hold (\d+)", entry.get("error", ""))
                entries_by_path[entry["path"]].append((entry["version"], 8 if entry["status"] == "recovered" else int(match[1]) if match else 0))
        histogram = collections.Counter()
        for path in (path for path, value in self.expected_values.items() if value):
            entries = entries_by_path[path] or [(0, 0)]
            histogram[tuple(sorted(count for version, count in entries if version == max(entries)[0] and count))] += 1
        print_log("shares on disk by site:", dict(histogram))
        return histogram

    def remove_cluster(self):
        self.stop_hosts(list(self.process_ids), signal.SIGKILL)
        shutil.rmtree(self.root_directory, ignore_errors=True)


def run_test(test_function, binary=None, **options):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(binary or sys.argv[1], **options)
    try:
        exit_code = test_function(cluster)
    except Exception:
        traceback.print_exc()
        print("expected: a complete set-up; actual: the error above")
        exit_code = 2
    finally:
        cluster.remove_cluster()
    sys.exit(exit_code)
