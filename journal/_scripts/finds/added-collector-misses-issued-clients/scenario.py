"""Adds a collector by the runbook, and then writes with a configuration that `certificate issue` wrote earlier."""
import re, shutil, time
from deployed_cluster import run_test


def check_added_collector(cluster):
    cluster.start_cluster()
    config_file = cluster.root_directory + "/billing.toml"
    cluster.run_command("certificate", "issue", "billing", "--allow", "read+write:*", "--output-directory", cluster.root_directory)
    running_hosts = cluster.list_bundles()
    source_host, added_host = cluster.collectors[0], cluster.get_host(2, 3)
    cluster.collectors[2] = added_host
    cluster.run_init()
    cluster.install_bundles(should_start=False)
    cluster.stop_hosts(running_hosts)
    cluster.start_hosts(running_hosts)
    cluster.run_command("status", "--wait-healthy", "2m")
    if cluster.run_audit(0, line_count=1).returncode:
        raise RuntimeError("the source collector has no proof")
    cluster.stop_hosts([source_host])
    shutil.copytree(cluster.get_host_path(source_host, "state/collector-0"), cluster.get_host_path(added_host, "state/collector-2"))
    cluster.start_hosts([added_host, source_host])
    cluster.run_command("put", "a/1", "--config", config_file, directory="", input_text="value")
    time.sleep(10)
    report = cluster.run_audit(2, line_count=1).stdout
    is_violated = bool(re.search(r"^violated", report, re.MULTILINE))
    matching_verdict = re.search(r"^(\w+) +matching", report, re.MULTILINE)[1]
    outdated_exit_code = cluster.run_command("log", "ship", "--config", config_file, directory="", must_succeed=False).returncode
    with open(cluster.directory + "/client.toml") as source, open(config_file) as previous:
        content = re.sub(r"collector_addresses.*", re.search(r"collector_addresses.*", source.read())[0], previous.read())
    with open(config_file, "w") as output:
        output.write(content)
    cluster.run_command("log", "ship", "--config", config_file, directory="")
    time.sleep(5)
    exit_codes = [cluster.run_audit(site, line_count=1).returncode for site in (0, 2)]
    print("expected: no violation, `matching` as a gap, a failed `log ship` with the outdated file, and audit exit codes [0, 0] after its correction; actual:",
          is_violated, matching_verdict, outdated_exit_code, exit_codes)
    return 1 if is_violated or matching_verdict != "gap" or not outdated_exit_code or any(exit_codes) else 0


run_test(check_added_collector)
