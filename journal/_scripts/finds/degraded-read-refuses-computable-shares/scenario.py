"""Reads with two sites down and 3 dead members in a third, before and after their repair."""
import time
from cluster import SetupError, configure_site, log_message, run_paced, run_scenario


def list_refused_paths(cluster, paths):
    status_codes = run_paced(lambda path: cluster.send_request("GET", "data/" + path)[0], paths, 200, 100)
    return [path for path, status_code in zip(paths, status_codes) if status_code != 200]


def run_reads(cluster, is_control):
    configure_site(cluster, 0, 'repair_delay = "40s"')  # About the duration of a full node's repair.
    paths = [f"key/{index}" for index in range(800)]
    run_paced(cluster.put_secret, paths, concurrency=8)
    cluster.wait_until_healthy()
    for target in ["site:2", "site:3", "node:0/0/9", "node:0/0/8"] + ["node:0/0/7"] * (not is_control):
        cluster.run_command("dev", "kill", target)
    killed_at = time.monotonic()
    time.sleep(3)
    for _ in range(3):
        paths = list_refused_paths(cluster, paths)
        log_message(len(paths), "paths are refused")
    if time.monotonic() - killed_at > 38:
        raise SetupError("the reads outlasted repair_delay")
    time.sleep(killed_at + 50 - time.monotonic())
    # Repair uses the same homes as a degraded read, so it shows which shares were computable.
    undecodable_count = len(list_refused_paths(cluster, paths))
    computable_count = len(paths) - undecodable_count
    return computable_count == 0, (f"expected no refusal of a secret with 8 computable shares; actual {computable_count} of 800 "
                                   f"refused 3 times ({undecodable_count} others are undecodable)")


run_scenario(run_reads, "--sites", "4")
