"""Forks the map after the loss of the map service, and repeats the omitted change as `map show` advises."""
import shutil, signal, time
from deployed_cluster import IS_CONTROL, run_test


def check_repeated_change(cluster):
    cluster.start_cluster()
    second_directory = cluster.root_directory + "/copy"
    shutil.copytree(cluster.directory, second_directory)
    first_hosts, second_hosts = (sum((cluster.groups[site][0] for site in sites), []) for sites in ((0, 1, 2), (3, 4)))
    map_hosts = list(cluster.map_servers.values())
    # Running clients would carry the map from one half to the other.
    cluster.stop_hosts(sum(cluster.gateways.values(), []) + list(cluster.collectors.values()) + list(cluster.monitors.values()))
    cluster.stop_hosts(first_hosts, signal.SIGKILL)
    change = ["map", "set-address", "3/9", "%s:%d" % (cluster.get_host(3, 99), cluster.port)]
    cluster.run_command(*change)
    time.sleep(3)
    cluster.stop_hosts(second_hosts + cluster.groups[5][0])
    for host in map_hosts:
        cluster.wipe_host(host)
    cluster.start_hosts(map_hosts + first_hosts)
    time.sleep(5)
    cluster.run_command("map-service", "configure", "--former-servers-stopped", "--without-group", "3,4,5", directory=second_directory)
    cluster.run_command("rebalance", "--lost-site", "site-5", "--stall-timeout", "5s", directory=second_directory, must_succeed=False)
    cluster.start_hosts([host for host in second_hosts if host != cluster.groups[3][0][9]])
    time.sleep(10)
    if "two maps with one version" not in cluster.run_command("map", "show", must_succeed=False).stderr:
        raise RuntimeError("map show reports no fork")
    if cluster.run_command(*change, directory=second_directory if IS_CONTROL else None, must_succeed=False).returncode:
        print("expected: a refusal, or one map; actual: a refusal")
        return 0
    time.sleep(15)
    result = cluster.run_command("rebalance", "--stall-timeout", "30s", directory=second_directory, must_succeed=False)
    print("expected: the interrupted rebalance resumes with exit code 0; actual: exit code %d" % result.returncode)
    return 1 if result.returncode else 0


run_test(check_repeated_change, site_count=6)
