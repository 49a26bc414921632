"""A second operator's first map change reaches only the map service. That operator is revoked, and
`keys sign` runs. The control omits `keys sign`. With LATER_MAP=1, the failed change is the second."""
import os
from deployed_cluster import IS_CONTROL, run_test
from publication import fail_publication, start_small_cluster


def check_signing(cluster):
    run = cluster.run_command
    start_small_cluster(cluster)
    if os.environ.get("LATER_MAP"):
        run("map", "set-address", "0/0", "%s:%d" % (cluster.groups[0][0][0], cluster.port))
    run("certificate", "issue", "former", "--operator", "--output-directory", cluster.directory)
    address = "%s:%d" % (cluster.get_host(0, 99), cluster.port)
    fail_publication(cluster, "map", "set-address", "0/0", address, "--config", cluster.directory + "/former.toml")
    run("certificate", "revoke", cluster.directory + "/former.pem")
    assert "40 of 40 nodes reachable" in run("status", must_succeed=False).stdout
    exit_code = None if IS_CONTROL else run("keys", "sign", must_succeed=False, line_count=3).returncode
    summary = next(line for line in run("status", must_succeed=False).stdout.splitlines() if "nodes reachable" in line)
    print("expected: the revoked operator's address stays unpublished; actual: keys sign exit code %s, %s" % (exit_code, summary))
    return 0 if summary.startswith("40 of") else 1 if summary.startswith("39 of") else 2


run_test(check_signing, site_count=4)
