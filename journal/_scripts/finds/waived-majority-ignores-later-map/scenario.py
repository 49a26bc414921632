"""A host passes from node 0/0 to node 0/1 and dies. A copy of the cluster directory from before both moves
replaces that host with --without-majority while only its site runs. In the control, two sites run."""
import json, shutil, signal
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
    cluster.stop_hosts([host for site in range(2 if IS_CONTROL else 1, 4) for host in cluster.groups[site][0]], signal.SIGKILL)
    result = cluster.run_command("node", "replace", dead_host, "--id", "ticket-1", "--powered-off", "--without-majority", "--json",
                                 directory=copy_directory, must_succeed=False)
    nodes = [entry["node"] for entry in json.loads(result.stdout or "[]")]
    has_exited = wait_until(lambda: not cluster.is_running(healthy_host), 10)
    print("expected: a refusal, or the replacement of 0/1; actual: exit code %d, replaced %s, healthy node 0/0 %s"
          % (result.returncode, nodes, "has exited" if has_exited else "runs"))
    return int("0/0" in nodes or has_exited)


run_test(check_replacement, site_count=4)
