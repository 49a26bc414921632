"""The first change of the map fails in an outage of the nodes, and the authority is then rotated while one node is down. The control has no outage."""
import glob, os, shutil, time
from deployed_cluster import IS_CONTROL, run_test
from publication import fail_publication, start_small_cluster


def check_rotation(cluster):
    run = cluster.run_command

    def distribute_certificates():
        for host in cluster.list_bundles():
            for file in [cluster.get_host_path(host, "ca.pem"), *glob.glob(cluster.get_host_path(host, "keys/*.pem"))]:
                shutil.copy(cluster.directory + "/" + os.path.relpath(file, cluster.get_host_path(host)), file + ".new")
                os.replace(file + ".new", file)
        time.sleep(5)

    start_small_cluster(cluster)
    change = ["map", "set-address", "0/0", "%s:%d" % (cluster.groups[0][0][0], cluster.port)]
    run(*change) if IS_CONTROL else fail_publication(cluster, *change)
    key_file = cluster.directory + "/keys/ca.key"
    os.rename(key_file, cluster.root_directory + "/old-ca.key")
    run("keys", "authority", "add", key_file)
    distribute_certificates()
    run("certificate", "renew", "--authority-key", key_file, *glob.glob(cluster.directory + "/keys/*.pem"))
    distribute_certificates()
    dead_hosts = cluster.groups[3][0][9:]
    cluster.stop_hosts(dead_hosts)
    for step in ["keys", "sign"], ["keys", "authority", "retire", "--force"]:
        result = run(*step, must_succeed=False, line_count=3)
        if result.returncode:
            assert "version" in result.stderr, result.stderr
            print("expected: a refusal or a usable map service; actual: a refusal that names the map version")
            return 0
    distribute_certificates()
    cluster.start_hosts(dead_hosts)
    results = [run(*command, must_succeed=False, line_count=2) for command in (["rebalance"], change)]
    for command in ["keys", "sign"], ["status"], ["map-service", "status"]:
        run(*command, must_succeed=False, line_count=5)
    exit_codes = [result.returncode for result in results]
    print("expected: rebalance and set-address exit with 0 after a successful retire; actual: %s" % exit_codes)
    return 1 if any("unusable cluster map" in result.stderr for result in results) else 2 if any(exit_codes) else 0


run_test(check_rotation, site_count=4)
