"""Moves 6 stopped members of every group, with their disks, to new addresses. The control moves 5."""
import os, shutil, signal
from deployed_cluster import IS_CONTROL, run_test, wait_until


def check_partial_move(cluster):
    run = cluster.run_command
    cluster.monitors, cluster.collectors, cluster.gateways = {}, {0: cluster.collectors[0]}, {0: cluster.gateways[0]}
    cluster.start_cluster()
    run("put", "a/1", "--timeout", "30s", input_text="value")
    run("map", "set-address", "0/0", "%s:%d" % (cluster.groups[0][0][0], cluster.port))  # The map service now holds a map.
    flags = ["--without-nodes"] if "--without-nodes" in run("map", "set-address", "--help", line_count=0).stdout else []
    moves = [(site, member, groups[0][member], cluster.get_host(site, 60 + member))
             for site, groups in cluster.groups.items() for member in range(5 if IS_CONTROL else 4, 10)]
    cluster.stop_hosts([move[2] for move in moves], signal.SIGKILL)
    for site, member, old_host, new_host in moves:
        run("map", "set-address", "%d/%d" % (site, member), "%s:%d" % (new_host, cluster.port), *flags, line_count=int(member == 9))
        shutil.move("%s/hosts/%s" % (cluster.root_directory, old_host), "%s/hosts/%s" % (cluster.root_directory, new_host))
        cluster.groups[site][0][member] = new_host
    cluster.run_init()
    cluster.install_bundles([move[3] for move in moves])
    put_secret = lambda: run("put", "a/2", input_text="value", must_succeed=False).returncode == 0
    exit_code = int(not wait_until(put_secret, 40, 4))
    run("status", must_succeed=False, line_count=22)
    if exit_code:  # The workaround also shows that the machine's load is not the cause.
        unmoved_hosts = [host for groups in cluster.groups.values() for host in groups[0][:4]]
        cluster.stop_hosts(unmoved_hosts, signal.SIGKILL)
        cluster.install_bundles(unmoved_hosts)
        wait_until(put_secret, 40, 4)
    print("expected: a put succeeds once all 40 nodes run at the addresses of the map; actual: %s" % ("all fail for 40 s" if exit_code else "success"))
    return int(exit_code != 0)


run_test(check_partial_move, site_count=4)
