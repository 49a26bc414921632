"""Five sites, item_format shamir, secrets of 40 KB. One site is down, and holders in the others are replaced.

With CONTROL=1 the secrets have 4 KB.
"""
import glob, time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until

PATHS = ["accounts/%d" % index for index in range(20)]
VALUE = "x" * (4000 if IS_CONTROL else 40000)


def count_due_writes(cluster):
    return cluster.get_status()["overexposed_writes"]


def run_scenario(cluster):
    cluster.start_cluster()
    for index, config_file in enumerate(sorted(glob.glob(cluster.get_path("config/gateway-*.toml")))):
        content = open(config_file).read().replace("[client]\n", "[client]\nitem_format = 'shamir'\n")
        with open(config_file, "w") as output:
            output.write(content)
        cluster.run_command("dev", "kill", "gateway:%d" % index, is_quiet=True)
    cluster.run_command("dev", "up", is_quiet=True)
    for path in PATHS:
        assert wait_until(lambda: cluster.send_request(0, "POST", "data/" + path, {"data": {"value": VALUE}})[0] == 200, 30)
    cluster.run_command("status", "--wait-healthy", "60s", is_quiet=True)
    cluster.run_command("dev", "kill", "site:4")
    for site in range(4):
        for member in (0, 1):
            cluster.run_command("dev", "replace", "node:%d/0/%d" % (site, member), is_quiet=True)
    time.sleep(15)
    print_log("due writes:", count_due_writes(cluster))
    wait_until(lambda: count_due_writes(cluster) == 0, 60, 3)
    report = cluster.get_status()
    print_log({key: report[key] for key in ("overexposed_writes", "max_retired_holders", "handed_off_stripes")})
    for log_file in glob.glob(cluster.get_path("logs/gateway-*.log")):
        print_log(*[line.strip()[:400] for line in open(log_file) if "may send" in line][:1])
    print("expected: 0 writes that are due for a refresh; actual: %d" % report["overexposed_writes"])
    return int(report["overexposed_writes"] > 0)


run_test(run_scenario)
