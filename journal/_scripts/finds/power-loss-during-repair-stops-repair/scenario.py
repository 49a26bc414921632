"""Cuts the power of a cluster while each of 4 groups repairs one dead member."""
import signal, time
from cluster import SetupError, configure_site, log_message, run_paced, run_scenario

SITES, DEAD_MEMBER = range(4), 9
SURVIVORS = [(site, member) for site in SITES for member in range(DEAD_MEMBER)]


def wait_until(cluster, condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not condition(status := cluster.get_status()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return status


def is_repaired(status):
    return all(group["is_scan_complete"] and len(group["members"]) == 9 for group in status["groups"]) and status["items_awaiting_repair"] == 0


def run_power_loss(cluster, is_control):
    for site in SITES:  # The budget gives a repair of 1,000 secrets the duration of a real one.
        configure_site(cluster, site, "repair_bytes_per_second = 1000000")
    run_paced(lambda index: cluster.put_secret(f"key/{index}", 4000), range(1000), concurrency=8)
    cluster.wait_until_healthy()
    for site in SITES:
        cluster.send_signal(f"node-{site}-0-{DEAD_MEMBER}", signal.SIGKILL)
    condition = is_repaired if is_control else lambda status: all(group["rebuilt_items"] > 100 for group in status["groups"])
    if not condition(wait_until(cluster, condition, 60)):
        raise SetupError("repair did not progress in 60 s")
    if is_control:
        time.sleep(8)  # The leases close.
    for site, member in SURVIVORS:
        cluster.send_signal(f"node-{site}-0-{member}", signal.SIGKILL)
    for site, member in SURVIVORS:
        cluster.run_command("dev", "restart", f"node:{site}/0/{member}")
    status = wait_until(cluster, lambda status: is_repaired(status) and status["stripes_without_spare"] == 0, 90)
    log_message({name: status[name] for name in ("reachable_nodes", "items_awaiting_repair", "items_awaiting_replacement", "stripes_without_spare", "fewest_shares_lower_bound")})
    print(*[line for line in cluster.read_file("logs/gateway-0.log").splitlines() if "last_error" in line][-2:], sep="\n")
    return is_repaired(status), (f"expected 0 missing items with 9 of 10 members in each group; actual {status['items_awaiting_repair']}, "
                                 f"and {status['stripes_without_spare']} stripes without a spare")


run_scenario(run_power_loss, "--sites", "4")
