"""Lets a hidden map revert an address, and runs `map show` while one of the three map servers is paused."""
import shutil, signal, time
from deployed_cluster import IS_CONTROL, print_log, run_test


def check_paused_server(cluster):
    cluster.start_cluster()
    second_directory = cluster.root_directory + "/copy"
    shutil.copytree(cluster.directory, second_directory)
    first_hosts, second_hosts = (sum((cluster.groups[site][0] for site in sites), []) for sites in ((0, 1, 2), (3, 4, 5)))
    map_hosts = list(cluster.map_servers.values())
    # Running clients would carry the map from one half to the other.
    cluster.stop_hosts(sum(cluster.gateways.values(), []) + list(cluster.collectors.values()) + list(cluster.monitors.values()))
    cluster.stop_hosts(first_hosts, signal.SIGKILL)
    for host in (cluster.get_host(3, 99), cluster.groups[3][0][9]):
        cluster.run_command("map", "set-address", "3/9", "%s:%d" % (host, cluster.port))
    time.sleep(3)
    cluster.stop_hosts(second_hosts, signal.SIGKILL)
    for host in map_hosts:
        cluster.wipe_host(host)
    cluster.start_hosts(map_hosts + first_hosts)
    time.sleep(5)
    cluster.run_command("map-service", "configure", "--former-servers-stopped", "--without-group", "3,4,5", directory=second_directory)
    cluster.run_command("map", "set-address", "0/9", "%s:%d" % (cluster.get_host(0, 99), cluster.port), directory=second_directory)
    cluster.start_hosts(second_hosts)
    time.sleep(15)
    if "has not ordered" not in cluster.run_command("map", "show", must_succeed=False).stderr:
        raise RuntimeError("map show reports no unordered map")
    cluster.signal_hosts(map_hosts[:1], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(10)
    cluster.run_command("map-service", "status", must_succeed=False, line_count=5)
    results = [cluster.run_command("map", "show", must_succeed=False) for _ in range(3)]
    cluster.run_command("status", must_succeed=False, line_count=3)
    cluster.run_command("map", "set-address", "1/9", "%s:%d" % (cluster.groups[1][0][9], cluster.port), must_succeed=False, line_count=3)
    actual = [(result.returncode, bool(result.stderr)) for result in results]
    print("expected: exit code 4 or a warning, 3 times; actual (exit code, has a message):", actual)
    return 1 if (0, False) in actual else 0


run_test(check_paused_server, site_count=6)
