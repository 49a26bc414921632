"""Restarts one member in each of 2 groups that have 3 slow disks and 1 stalled disk. Needs root and strace.

CONTROL=1 kills the member with the stalled disk instead.
"""
import os
import subprocess
import time

from cluster import IS_CONTROL, log_message, map_concurrently, run_scenario

SITES, SLOW_MEMBERS, STALLED_MEMBER, RESTARTED_MEMBER = range(2), (3, 4, 5), 7, 9
IOPS = os.environ.get("IOPS", "4")
SETTLE_SECONDS, SAMPLE_COUNT = 25, 5


def restart_beside_stalled_disk(cluster):
    def count_successful_puts(prefix):
        return map_concurrently(lambda index: cluster.send_request(4, "POST", f"data/{prefix}/{index}", {"data": {"value": "x"}})[0], range(10), 10).count(200)

    def list_epoch_members():
        groups = cluster.get_status()["groups"]
        return {site: groups[site]["members"] or [] for site in SITES}

    def stall_disk(site):
        process_id = cluster.get_process_id(f"node-{site}-0-{STALLED_MEMBER}")
        cluster.child_processes.append(subprocess.Popen(
            ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(process_id), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s"]))
    cluster.start_cluster()
    cluster.put_secrets([f"accounts/{index}" for index in range(50)])
    cluster.wait_until_healthy()
    for site in SITES:
        for member in SLOW_MEMBERS:
            cluster.run_command("dev", "slow", f"node:{site}/0/{member}", "--iops", IOPS)
        if IS_CONTROL:
            cluster.run_command("dev", "kill", f"node:{site}/0/{STALLED_MEMBER}")
        else:
            stall_disk(site)
    time.sleep(3)
    log_message("successful puts of 10 before the restarts:", count_successful_puts("before"), list_epoch_members())
    for site in SITES:
        cluster.run_command("dev", "kill", f"node:{site}/0/{RESTARTED_MEMBER}")
        time.sleep(1)
        cluster.run_command("dev", "restart", f"node:{site}/0/{RESTARTED_MEMBER}")
    time.sleep(SETTLE_SECONDS)
    failed_sites, put_count = set(SITES), 0
    for sample in range(SAMPLE_COUNT):
        members = list_epoch_members()
        failed_sites &= {site for site in SITES if len(members[site]) < 7}
        put_count += count_successful_puts(f"after-{sample}")
        log_message("members of the epochs:", members, "; successful puts so far:", put_count)
        time.sleep(2)
    log_message(cluster.get_status_text())
    return not failed_sites, (f"expected: each group has an epoch {SETTLE_SECONDS} s after the restarts; actual: the sites {sorted(failed_sites)} have none "
                              f"in {SAMPLE_COUNT} samples, and {put_count} of {10 * SAMPLE_COUNT} puts succeed")


run_scenario(restart_beside_stalled_disk)
