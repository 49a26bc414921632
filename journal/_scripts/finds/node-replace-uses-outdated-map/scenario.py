"""A host passes from node 0/0 to node 0/1 and dies. A copy of the cluster directory from before both moves
replaces that host while no node answers for 1.5 s. The control has no pause."""
import concurrent.futures, json, shutil, signal, time
from deployed_cluster import IS_CONTROL, run_test, wait_until


def move_node(cluster, member, new_host):
    old_host = cluster.groups[0][0][member]
    cluster.stop_hosts([old_host])
    cluster.run_command("map", "set-address", "0/%d" % member, "%s:%d" % (new_host, cluster.port))
    cluster.groups[0][0][member] = new_host
    cluster.run_init()
    cluster.install_bundles([old_host, new_host], should_start=False)
    shutil.move(cluster.get_host_path(old_host, "state"), cluster.get_host_path(new_host, "state"))
    cluster.start_hosts([new_host])
    cluster.run_command("node", "wait", new_host, "--timeout", "1m")


def check_replacement(cluster):
    cluster.start_cluster()
    copy_directory = shutil.copytree(cluster.directory, cluster.root_directory + "/copy")
    dead_host, healthy_host = cluster.groups[0][0][0], cluster.get_host(0, 99)
    move_node(cluster, 0, healthy_host)
    move_node(cluster, 1, dead_host)
    cluster.wipe_host(dead_host)
    paused_hosts = [] if IS_CONTROL else [host for groups in cluster.groups.values() for host in groups[0]]
    cluster.signal_hosts(paused_hosts, signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        replacement = pool.submit(cluster.run_command, "node", "replace", dead_host, "--id", "ticket-1", "--powered-off", "--json",
                                  directory=copy_directory, must_succeed=False)
        time.sleep(1.5)
        cluster.signal_hosts(paused_hosts, signal.SIGCONT)
    result = replacement.result()
    nodes = [entry["node"] for entry in json.loads(result.stdout or "[]")]
    has_exited = wait_until(lambda: not cluster.is_running(healthy_host), 5)
    print("expected: a refusal, or the replacement of 0/1; actual: exit code %d, replaced %s, healthy node 0/0 %s"
          % (result.returncode, nodes, "has exited" if has_exited else "runs"))
    return int("0/0" in nodes or has_exited)


run_test(check_replacement, site_count=4)
