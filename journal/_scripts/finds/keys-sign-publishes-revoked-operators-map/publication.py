"""Fails a publication after the map service has stored its version."""
import concurrent.futures, fcntl, os, signal
from deployed_cluster import wait_until


def has_lock_waiter(directory):
    with open("/proc/locks") as lock_file:
        return any("->" in line and ":%d " % os.stat(directory).st_ino in line for line in lock_file)


def start_small_cluster(cluster):
    cluster.monitors, cluster.collectors, cluster.gateways = {}, {0: cluster.collectors[0]}, {0: cluster.gateways[0]}
    cluster.start_cluster()
    cluster.run_command("put", "a/1", "--timeout", "30s", input_text="value")


def fail_publication(cluster, *arguments):
    hosts = [host for groups in cluster.groups.values() for group in groups for host in group]
    # The directory lock only times the fault: the command takes it just before it calls the map service.
    descriptor = os.open(cluster.directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        publication = pool.submit(cluster.run_command, *arguments, must_succeed=False, line_count=2)
        wait_until(lambda: has_lock_waiter(cluster.directory), 15, 0.2)
        cluster.stop_hosts(hosts, signal.SIGKILL)
        os.close(descriptor)
    assert "too few nodes have it" in publication.result().stderr
    cluster.start_hosts(hosts)
    assert wait_until(lambda: cluster.run_command("put", "a/2", input_text="value", must_succeed=False).returncode == 0, 90, 3)
