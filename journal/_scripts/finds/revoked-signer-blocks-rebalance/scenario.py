"""An operator's change of the map fails in an outage of the nodes, and that operator is revoked. The control omits the revocation."""
from deployed_cluster import IS_CONTROL, run_test
from publication import fail_publication, start_small_cluster


def check_revoked_signer(cluster):
    run, prefix = cluster.run_command, cluster.root_directory + "/alice"
    start_small_cluster(cluster)
    run("certificate", "issue", "alice", "--operator", "--output-directory", cluster.root_directory)
    change = ["map", "set-address", "0/0", "%s:%d" % (cluster.groups[0][0][0], cluster.port)]
    fail_publication(cluster, *change, "--config", prefix + ".toml")
    if not IS_CONTROL:
        run("certificate", "revoke", prefix + ".pem")
    result = run("rebalance", must_succeed=False, line_count=3)
    has_bug = "too few nodes have it" in result.stderr
    run("status", must_succeed=False, line_count=3)
    if has_bug:  # The workaround also shows that the machine's load is not the cause.
        run(*change)
        run("rebalance")
    print("expected: rebalance completes or replaces the stored version; actual: exit code %d" % result.returncode)
    return 1 if has_bug else 0 if result.returncode == 0 or "revoked" in result.stderr else 2


run_test(check_revoked_signer, site_count=4)
