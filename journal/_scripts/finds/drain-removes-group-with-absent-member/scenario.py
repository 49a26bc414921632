"""Drains a group while one member is cut off. CONTROL=1 ends the partition before the drain."""
import os, signal, time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario


def drain_beside_partition(cluster):
    def run_drain(*arguments):
        result = cluster.run_command("rebalance", "--batch-ranges", "1024", *arguments, must_succeed=False)
        log_message("exit code", result.returncode, result.stderr.decode()[-400:])
        return result.returncode
    cluster.start_cluster()
    cluster.put_secrets([f"accounts/{index}" for index in range(100)], thread_count=2)
    cluster.wait_until_healthy()
    process_ids = [cluster.get_process_id(f"node-0-0-{member}") for member in range(10)]
    cluster.run_command("dev", "partition", "node:0/0/3")
    if IS_CONTROL:
        cluster.run_command("dev", "heal")
    exit_code = run_drain("--drain-group", "0", "--stall-timeout", "45s")
    cluster.run_command("dev", "heal")
    if exit_code != 0 and run_drain("--stall-timeout", "90s") != 0:
        raise SetupError("the drain did not finish after the partition")
    wait_seconds = 45  # A node retries the confirmation of a copy at least every 32 s.
    time.sleep(wait_seconds)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(2)  # The processes release their directories.
    share_counts = cluster.count_shares_on_disks(0)
    if not share_counts:
        raise SetupError("recover read no record of the removed group")
    share_count = sum(share_counts.values())
    return share_count == 0, f"expected: the removed group has no share; actual: it has {share_count} after {wait_seconds} s"


run_scenario(drain_beside_partition)
