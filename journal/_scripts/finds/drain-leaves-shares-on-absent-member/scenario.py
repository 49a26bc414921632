"""Drains a site while one of its members is dead, starts that member again, and counts the shares on its disk."""
import glob, re, signal, subprocess, tempfile, time
from deployed_cluster import IS_CONTROL, print_log, run_test


def count_host_shares(cluster, host):
    cluster.stop_hosts([host])
    with tempfile.TemporaryDirectory(dir=cluster.root_directory) as directory:
        result = subprocess.run([cluster.binary, "recover", "--key", cluster.get_host_path(host, "keys"), "--allow-unverified", "--all",
                                 "--output", directory + "/output", *glob.glob(cluster.get_host_path(host, "state/node-*"))], capture_output=True, text=True)
    return len(re.findall("the disks hold 1", result.stdout))


def check_drained_member(cluster):
    cluster.start_cluster()
    cluster.create_token()
    paths = ["a/%d" % index for index in range(60)]
    cluster.put_secrets(paths)
    host = cluster.groups[4][0][4]
    if not IS_CONTROL:
        cluster.stop_hosts([host], signal.SIGKILL)
    result = cluster.run_command("rebalance", "--drain-site", "site-4", "--batch-ranges", 1024, "--stall-timeout", "90s", must_succeed=False, line_count=3)
    if result.returncode:
        print("expected: a refusal, or an empty member; actual: a refusal")
        return 2 if IS_CONTROL else 0
    cluster.start_hosts([host])
    for path in paths:
        cluster.run_command("destroy", path, line_count=0)
    print_log("destroyed all secrets, and waiting 45 s")
    time.sleep(45)
    share_count = count_host_shares(cluster, host)
    is_named = "4/4" in result.stdout
    print("expected: 0 shares on member 4/4 of the removed group, or a final report that names it; actual: %d shares, named: %s" % (share_count, is_named))
    return 1 if share_count and not is_named else 0


run_test(check_drained_member)
