"""Measures the repair traffic of one group in each second, as the nodes count it in `status`."""
import os, time
from cluster import SetupError, configure_site, get_item_counts, log_message, run_paced, run_scenario

BUDGET = int(os.environ.get("BUDGET", 5_000_000))
LARGE_SIZE = int(os.environ.get("LARGE_SIZE", 60_000))
SMALL_COUNT, LARGE_COUNT = int(os.environ.get("SMALL_COUNT", 8000)), int(os.environ.get("LARGE_COUNT", 400))


def measure_peak_rate(cluster, member):
    """Kills member, and returns the highest rate of any interval of at least 1 s."""
    cluster.run_command("dev", "kill", f"node:0/0/{member}")
    samples, deadline, has_backlog = [], time.monotonic() + 120, False
    while time.monotonic() < deadline:
        requested_at = time.monotonic()
        group = cluster.get_status()["groups"][0]
        if sum(map(bool, group["nodes"])) == 9:
            samples.append((requested_at, time.monotonic(), group["repair_bytes_in_site"]))
        has_backlog = has_backlog or group["items_awaiting_repair"] > 0
        if has_backlog and group["is_scan_complete"] and not group["items_awaiting_repair"]:
            break
        time.sleep(0.1)
    # An interval runs from the request of its first sample to the reply of its last, so it cannot overstate the rate.
    peak_rate = max((last[2] - first[2]) / max(last[1] - first[0], 1) for index, first in enumerate(samples) for last in samples[index:])
    log_message(f"member {member}: {(samples[-1][2] - samples[0][2]) / 1e6:.1f} MB in {samples[-1][1] - samples[0][0]:.1f} s, peak {peak_rate / 1e6:.1f} MB/s")
    cluster.run_command("dev", "restart", f"node:0/0/{member}")
    cluster.wait_until_healthy()
    return peak_rate


def run_repairs(cluster, is_control):
    configure_site(cluster, 0, f"repair_bytes_per_second = {BUDGET}")
    run_paced(lambda index: cluster.put_secret(f"small/{index}", 256), range(SMALL_COUNT))
    run_paced(lambda index: cluster.put_secret(f"large/{index}", 256 if is_control else LARGE_SIZE), range(LARGE_COUNT), concurrency=8)
    cluster.wait_until_healthy()
    peak_rate = max(measure_peak_rate(cluster, 9) for _ in range(3))
    return peak_rate <= 1.1 * BUDGET, f"expected at most {1.1 * BUDGET / 1e6:.1f} MB of repair traffic in any second; actual {peak_rate / 1e6:.1f} MB"


run_scenario(run_repairs, "--sites", "4")
