"""12 of 400 puts use all spares of a group, so a gateway renews them between the cutoff and `refresh --before`.

The pass then counts fewer than 400. That is right only if the logged renewals are the rest. CONTROL=1 pauses no node.
"""
import glob, json, re, signal, time
from cluster import log_message, run_scenario

SECRET_COUNT, SPARE_SECRET_COUNT = 400, 12
PAUSED_NODES = [f"node-2-0-{member}" for member in range(3)]


def run_refresh(cluster, before_time):
    result = cluster.run_command("refresh", "--before", before_time, "--json", check=False)
    report = json.loads(result.stdout.splitlines()[-1])
    log_message("refresh exit code", result.returncode, report)
    return result.returncode, report


def count_renewals(cluster, before_time):
    """Returns the renewals that the gateways have logged, and those of them before before_time."""
    lines = [line for name in glob.glob(cluster.directory + "/logs/gateway-*.log") for line in open(name) if "renewed spares" in line]
    counts = [(re.search(r"\d{4}-\d\d-\d\dT[\d:]{8}", line)[0], int(re.search(r"refreshed\"?[=:](\d+)", line)[1])) for line in lines]
    return sum(count for _, count in counts), sum(count for logged_at, count in counts if logged_at < before_time[:-1])


def check_refresh(cluster, is_control):
    cluster.put_secrets("homes", SECRET_COUNT - SPARE_SECRET_COUNT)
    for node in [] if is_control else PAUSED_NODES:
        cluster.send_signal(node, signal.SIGSTOP)
    cluster.put_secrets("spares", SPARE_SECRET_COUNT, concurrency=SPARE_SECRET_COUNT)
    time.sleep(1)
    before_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    for node in PAUSED_NODES:
        cluster.send_signal(node, signal.SIGCONT)
    cluster.wait_until_healthy()
    time.sleep(75)  # A gateway logs its renewals with a delay.
    renewal_count, early_count = count_renewals(cluster, before_time)
    exit_code, report = run_refresh(cluster, before_time)
    due_count = run_refresh(cluster, before_time)[1]["selected"]
    handled_count = report["refreshed"] + report["superseded"]
    return exit_code != 0 or handled_count + renewal_count - early_count >= SECRET_COUNT and due_count == 0, (
        f"exit code {exit_code} after {handled_count} of {SECRET_COUNT} secrets; the gateways renewed {renewal_count}, "
        f"{early_count} of them before the cutoff; a second pass selects {due_count}")


run_scenario(check_refresh)
