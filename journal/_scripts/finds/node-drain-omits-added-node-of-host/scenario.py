from bundle_cluster import BundleCluster
from local_cluster import *


def run_scenario(cluster):
    cluster.groups_by_site.append([cluster.list_addresses(4, 0)])
    cluster.start_cluster()
    saved_directory = cluster.root_directory + "/second-operator"
    shutil.copytree(cluster.directory, saved_directory, ignore=shutil.ignore_patterns("bundles"))
    # Each host of site 0 also gets a node of group 5.
    hosts = [address.split(":")[0] for address in cluster.groups_by_site[0][0]]
    cluster.groups_by_site[0].append(["%s:%d" % (host, cluster.port + 1) for host in hosts])
    cluster.run_init()
    added_nodes = [subprocess.Popen([cluster.binary, "node", "--config", cluster.get_path("bundles/%s/config/node-0-1-%d.toml" % (host, member))],
                                    stderr=subprocess.DEVNULL, env=dict(os.environ, GOMAXPROCS="1")) for member, host in enumerate(hosts)]
    cluster.children += added_nodes
    cluster.run_command("rebalance")
    for process in added_nodes[7:]:
        process.kill()
    time.sleep(4)
    nodes = [] if IS_CONTROL else list(cluster.processes.values())
    for process in nodes:
        process.send_signal(signal.SIGSTOP)
    drain = subprocess.Popen([cluster.binary, "node", "drain", hosts[0], "--timeout", "10s", "--dir", saved_directory],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(1.5)
    for process in nodes:
        process.send_signal(signal.SIGCONT)
    output = drain.communicate()[0].strip()
    print("expected: a refusal, because group 5 would keep 6 members; actual: exit code %d, %s" % (drain.returncode, output))
    return int(drain.returncode == 0)


run_test(run_scenario, BundleCluster)
