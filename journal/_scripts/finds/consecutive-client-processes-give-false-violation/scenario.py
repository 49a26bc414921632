"""Puts from two machines with one client certificate, of which one lacks the third collector in its file."""
import concurrent.futures, json, os, re, time
from deployed_cluster import IS_CONTROL, run_test


def check_consecutive_processes(cluster):
    cluster.collectors[2] = cluster.get_host(2, 3)
    cluster.start_cluster()
    cluster.run_command("certificate", "issue", "billing", "--allow", "read+write:*", "--output-directory", cluster.root_directory)
    with open(cluster.root_directory + "/billing.toml") as source:
        content = source.read()

    def put_secrets(collector_count):
        prefix = "%s/machine-%d" % (cluster.root_directory, collector_count)
        addresses = ["%s:%d" % (cluster.collectors[site], cluster.port) for site in range(collector_count)]
        with open(prefix + ".toml", "w") as output:
            output.write('message_log_directory = "%s-logs"\n' % prefix + re.sub("collector_addresses.*", "collector_addresses = " + json.dumps(addresses), content))
        for index in range(15):
            cluster.run_command("put", "a/%d/%d" % (collector_count, index), "--config", prefix + ".toml", directory="", input_text="value", line_count=0)
        time.sleep(3 if IS_CONTROL else 0)

    with concurrent.futures.ThreadPoolExecutor(2 if os.environ.get("CONCURRENT") else 1) as pool:
        list(pool.map(put_secrets, (2, 3)))
    time.sleep(5)
    verdict = re.search(r"^(\w+) +matching", cluster.run_audit(2, "--time-margin", "5s", line_count=6).stdout, re.MULTILINE)[1]
    print("expected: matching is a gap; actual:", verdict)
    return 0 if verdict == "gap" else 1


run_test(check_consecutive_processes)
