"""A group whose nodes never started is withdrawn as docs/operations/grow.md describes. DECLARE=1 also declares its logs lost."""
import os, time
from bundle_cluster import BundleCluster
from local_cluster import IS_CONTROL, run_test, wait_until


def test_withdrawal(cluster):
    def get_verdict():
        return cluster.run_command("status", must_succeed=False, is_quiet=True).stdout.strip().splitlines()[-1]

    def is_proved():
        return "proved until" in get_verdict()

    cluster.start_cluster()
    cluster.run_command("put", "secret", input_text="value")
    if not wait_until(is_proved, 90, 2):
        raise RuntimeError("the audit is not proved before the withdrawal")
    if IS_CONTROL:
        cluster.run_command("rebalance")
    else:
        cluster.groups_by_site[2].append(cluster.list_addresses(2, 1))
        cluster.run_init()
        cluster.run_command("rebalance", "--lost-group", 4)
        cluster.groups_by_site[2].pop()
        cluster.run_init()
    if os.environ.get("DECLARE") == "1":
        for member in range(10):
            cluster.run_command("audit", "declare", "--node", "4/%d" % member, "--lost", must_succeed=False)
    time.sleep(30)  # The collector must audit a period after the withdrawal.
    has_proof = wait_until(is_proved, 75, 2)
    print("expected: proved; actual:", get_verdict())
    return int(not has_proof)


run_test(test_withdrawal, BundleCluster)
