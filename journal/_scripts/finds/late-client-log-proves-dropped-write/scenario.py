"""A spare receives two different items of one write, before and after all stores are restored.

The audit drops the write in between, and the log of its gateway arrives last. Every node keeps its message log.
CONTROL=1 omits the overwrites, so that the audit keeps the write. LOG_DELAY is the number of seconds between the
second repair and the gateway's return; 75 exceeds the time margin.
"""
import base64, hashlib
from cluster import *

NODE_NAMES = [f"node-{site}-0-{member}" for site in range(5) for member in range(10)]
PATHS = []
LOG_DELAY = float(os.environ.get("LOG_DELAY", 0))


def select_site_and_paths(cluster):
    """Returns the site without a stripe of the token table, and fills PATHS with paths stored at its members 0 and 1."""
    with open(cluster.get_path("cluster.json")) as file:
        cluster_map = json.load(file)
    get_key = lambda path: hashlib.sha256(base64.b64decode(cluster_map["salt"]) + path.encode()).digest()[:16]
    get_groups = lambda path: cluster_map["ranges"][int.from_bytes(get_key(path)[:2], "big") >> 6][:4]
    site, = set(range(5)) - set(get_groups("sys/tokens"))
    for path in (f"accounts/{index}" for index in range(200)):
        digits = int.from_bytes(hashlib.sha256(get_key(path) + site.to_bytes(2, "big")).digest()[:8], "big")
        members = list(range(10))
        for count in range(10, 1, -1):
            digits, other = divmod(digits, count)
            members[count - 1], members[other] = members[other], members[count - 1]
        if site in get_groups(path) and {0, 1} <= set(members[:7]) and len(PATHS) < 8:
            PATHS.append(path)
    return site


def put_secrets(cluster, site):
    with open(cluster.get_path("token")) as file:
        headers = {"X-Vault-Token": file.read().strip()}
    connection = cluster.connect_gateway(site)
    for path in PATHS:
        connection.request("POST", "/v1/secret/data/" + path, json.dumps({"data": {"value": os.urandom(8).hex()}}), headers)
        response = connection.getresponse()
        response.read()
        if response.status != 200:
            raise RuntimeError(f"the put of {path} answered {response.status}")


def start_processes(cluster):
    """Starts all nodes, and all gateways but that of site 0."""
    for member in range(10):
        cluster.run_command("dev", "restart", f"node:0/0/{member}")
    for site in range(1, 5):
        cluster.run_command("dev", "restart", f"site:{site}")
    time.sleep(8)


def trigger_repair(cluster, site, member):
    cluster.run_command("dev", "kill", f"node:{site}/0/{member}")
    time.sleep(10)
    cluster.run_command("dev", "restart", f"node:{site}/0/{member}")


def scenario(cluster):
    repaired_site = select_site_and_paths(cluster)
    cluster.run_command("dev", "kill", "collector")
    process_ids = [cluster.get_process_id(name) for name in NODE_NAMES]
    put_secrets(cluster, 0)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(2)
    for site in range(5):
        cluster.send_signal(f"gateway-{site}", signal.SIGKILL)
    time.sleep(0.5)
    # The disks of the gateways are offline, and the operator declares one log lost.
    offline_directory, snapshot_directory = cluster.get_path("..", "offline"), cluster.get_path("..", "snapshots")
    os.rename(cluster.get_path("message-logs"), offline_directory)
    os.mkdir(cluster.get_path("message-logs"), 0o700)
    os.mkdir(snapshot_directory)
    subprocess.run(["cp", "-a", "--sparse=always", *[cluster.get_path("data", name) for name in NODE_NAMES], snapshot_directory], check=True)
    cluster.run_command("dev", "restart", "collector")
    cluster.run_command("audit", "declare", "--client", "gateway-0", "--lost")
    start_processes(cluster)
    trigger_repair(cluster, repaired_site, 0)
    if not IS_CONTROL:
        put_secrets(cluster, 2)
        time.sleep(62)
        for _ in range(12):
            history = cluster.run_audit()["history"]
            log_step(history)
            if history.get("dropped_writes", 0) >= len(PATHS):
                break
        else:
            raise RuntimeError("the audit did not drop the overwritten writes")
    for site in range(5):
        cluster.run_command("dev", "kill", f"site:{site}")
    for name in NODE_NAMES:
        data_directory, snapshot = cluster.get_path("data", name), os.path.join(snapshot_directory, name)
        shutil.rmtree(snapshot + "/message-log")
        os.rename(data_directory + "/message-log", snapshot + "/message-log")
        os.replace(data_directory + "/epoch.state", snapshot + "/epoch.state")
        shutil.rmtree(data_directory)
        os.rename(snapshot, data_directory)
    start_processes(cluster)
    trigger_repair(cluster, repaired_site, 1)
    if LOG_DELAY:
        time.sleep(max(0, LOG_DELAY - 10))
        log_step(cluster.run_audit()["history"])
    for name in os.listdir(offline_directory):
        os.rename(os.path.join(offline_directory, name), cluster.get_path("message-logs", name))
    cluster.run_command("dev", "restart", "gateway:0")
    time.sleep(5)
    report = cluster.run_audit()
    log_step(report["history"])
    return not report["is_proved"], f"expected: NOT PROVED, because a spare received two items of one write; actual: {describe_verdict(report)}"


run_scenario(scenario)
