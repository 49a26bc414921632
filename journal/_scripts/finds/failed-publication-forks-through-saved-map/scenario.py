"""All nodes stop during a publication. The map service is then lost, and formed anew with true flags."""
import concurrent.futures, fcntl, json, os, shutil, signal, time
from deployed_cluster import IS_CONTROL, run_test, wait_until


def has_lock_waiter(directory):
    with open("/proc/locks") as lock_file:
        return any("->" in line and ":%d " % os.stat(directory).st_ino in line for line in lock_file)


def check_failed_publication(cluster):
    run = cluster.run_command
    cluster.monitors = {}
    cluster.start_cluster()
    run("put", "a/1", "--timeout", "30s", input_text="value")
    second_directory = cluster.root_directory + "/copy"
    shutil.copytree(cluster.directory, second_directory)
    map_hosts, lost_hosts = list(cluster.map_servers.values()), cluster.groups[4][0]
    other_hosts = [host for host in cluster.list_bundles() if host not in map_hosts]
    is_removal = os.environ.get("REMOVAL", "1") == "1"
    if is_removal:
        cluster.stop_hosts(lost_hosts, signal.SIGKILL)
        other_hosts = [host for host in other_hosts if host not in lost_hosts]
    harmless_change = ["map", "set-address", "3/9", "%s:%d" % (cluster.groups[3][0][9], cluster.port)]
    change = ["rebalance", "--lost-site", "site-4", "--stall-timeout", "15s"] if is_removal else harmless_change
    if IS_CONTROL:
        cluster.stop_hosts(other_hosts, signal.SIGKILL)
    else:
        # The directory lock only times the fault: the command takes it just before it calls the map service.
        descriptor = os.open(cluster.directory, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            publication = pool.submit(run, *change, must_succeed=False, line_count=2)
            wait_until(lambda: has_lock_waiter(cluster.directory), 15, 0.2)
            cluster.stop_hosts(other_hosts, signal.SIGKILL)
            os.close(descriptor)
        assert "too few nodes have it" in publication.result().stderr
    for host in map_hosts:
        cluster.wipe_host(host)
    cluster.start_hosts(map_hosts + other_hosts)
    time.sleep(5)
    if is_removal:
        run("node", "force-recovery", "--without-group", "4", "--timeout", "30s", directory=second_directory, must_succeed=False)
    run("map-service", "configure", "--former-servers-stopped", *(["--without-group", "4"] if is_removal else []), directory=second_directory)
    new_address = "%s:%d" % (cluster.get_host(0, 99), cluster.port)
    run("map", "set-address", "0/9", new_address, directory=second_directory)
    shown = run("map", "show", must_succeed=False, line_count=2)
    run(*change, must_succeed=False, line_count=6)
    latest = json.loads(run("map", "show", "--json", directory=second_directory, line_count=0).stdout)
    is_reverted = latest["groups"][0]["addresses"][9] != new_address
    print("expected: map show exits with 0, and the acknowledged address stays; actual: exit code %d, address reverted: %s" % (shown.returncode, is_reverted))
    return int(is_reverted or "two maps" in shown.stderr)


run_test(check_failed_publication)
