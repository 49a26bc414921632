import random, re
from local_cluster import *


def run_scenario(cluster):
    cluster.start_cluster()
    cluster.put_secrets(["secret/%d" % index for index in range(200)])
    address, config_file = "127.0.0.1:%d" % random.randrange(21000, 29000), cluster.get_path("monitor.toml")
    config = re.sub(r"(?m)^listen_address.*", 'listen_address = "%s"' % address, open(config_file).read())
    with open(config_file, "w") as output:
        output.write(config)
    cluster.start_command("monitor")

    def fetch_page(path):
        connection = http.client.HTTPSConnection(address, context=cluster.tls_context, timeout=30)
        connection.request("GET", path, None, {"Authorization": "Bearer " + open(cluster.get_path("monitoring-token")).read().split()[0]})
        return connection.getresponse().read().decode()

    def list_problems():
        return [group["problem"] for group in cluster.get_status()["groups"] if "removed group" in group.get("problem", "")]

    cluster.run_command("dev", "kill", "site:4")
    if not IS_CONTROL:
        rebalance = cluster.start_command("rebalance", "--lost-group", 4)
        if not wait_until(list_problems, 120):
            raise RuntimeError("group 4 was not removed within 120 s")
        rebalance.terminate()
        rebalance.wait()
    time.sleep(10 if IS_CONTROL else 30)
    problems, page, metrics = list_problems(), fetch_page("/"), fetch_page("/metrics")
    if not problems and not IS_CONTROL:
        raise RuntimeError("rebalance finished before its interruption")

    def list_samples(name):
        return [float(value) for value in re.findall(r"(?m)^sharevault_%s(?:\{.*\})? (\S+)" % name, metrics)]

    badge = re.search("Healthy|Degraded|Action required|Repairing", page)[0]
    print("status:", problems)
    print("page:", " ".join(re.sub("<[^>]*>", " ", page).split()))
    for name in ["cluster_fewest_shares", "cluster_repair_remaining_seconds", "group_undecodable_stripes", "group_items_awaiting_repair",
                 "group_handed_off_stripes", "group_serving", "group_spare_margin", "node_ready"]:
        print(name, sorted(set(list_samples(name))))
    print("expected: the badge 'Action required' while nothing restores the stripes of site 4; actual: %r" % badge)
    return int(badge != "Action required")


run_test(run_scenario)
