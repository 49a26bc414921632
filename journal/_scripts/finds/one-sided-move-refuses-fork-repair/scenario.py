"""Forks the map so that only the service's lineage has moves, and repeats the omitted change."""
import shutil, signal, time
from deployed_cluster import IS_CONTROL, run_test


def check_one_sided_move(cluster):
    cluster.start_cluster()
    cluster.create_token()
    cluster.put_secrets(["a/%d" % index for index in range(40)])
    change = ["map", "set-address", "3/9", "%s:%d" % (cluster.groups[3][0][9], cluster.port)]
    cluster.run_command(*change)
    second_directory = cluster.root_directory + "/copy"
    shutil.copytree(cluster.directory, second_directory)
    map_hosts = list(cluster.map_servers.values())
    other_hosts = [host for host in cluster.list_bundles() if host not in map_hosts]
    cluster.stop_hosts(other_hosts, signal.SIGKILL)
    # These versions reach only the map service and the first directory.
    for _ in range(12):
        cluster.run_command(*change, "--without-nodes", line_count=0)
    for host in map_hosts:
        cluster.wipe_host(host)
    cluster.start_hosts(map_hosts + other_hosts)
    cluster.run_command("status", "--wait-healthy", "2m", directory=second_directory)
    cluster.run_command("map-service", "configure", "--former-servers-stopped", directory=second_directory)
    cluster.run_command(*(change if IS_CONTROL else ["rebalance", "--drain-group", "5", "--batch-ranges", "1024"]), directory=second_directory)
    cluster.run_command("map", "show", directory=second_directory)
    cluster.run_command("map", "show", must_succeed=False)
    result = cluster.run_command(*change, must_succeed=False, line_count=4)
    cluster.run_command("rebalance", must_succeed=False, line_count=3)
    cluster.run_command("status", directory=second_directory, must_succeed=False, line_count=4)
    cluster.run_command("status", must_succeed=False, line_count=4)
    cluster.run_command("get", "a/1", must_succeed=False)
    bad_read_count = len(cluster.list_bad_reads())
    print("expected: the repeated change exits with 0, and 0 reads fail; actual: exit code %d, %d failed reads" % (result.returncode, bad_read_count))
    return 1 if result.returncode or bad_read_count else 0


run_test(check_one_sided_move, site_count=6)
