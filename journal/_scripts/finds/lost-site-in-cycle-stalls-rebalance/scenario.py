"""Loses a site that holds one of two stripes in a cycle. The control loses a site outside the cycle."""
import os, subprocess
from cluster import get_item_counts, log_message, run_scenario


def run_loss(cluster, is_control):
    cluster.put_secret("cycle/0")
    cluster.put_secrets("key", 40)
    cluster.wait_until_healthy()
    groups = subprocess.check_output([os.environ["MAKE_CYCLE"], cluster.directory + "/operator.toml", "cycle/0"], text=True).split()
    site = groups[2 if is_control else 0]
    cluster.run_command("dev", "kill", f"site:{site}", "--wipe")

    def run_rebalance(*arguments):
        result = cluster.run_command("rebalance", "--batch-ranges", "1024", "--stall-timeout", "20s", *arguments, check=False)
        item_count = sum(count or 0 for counts in get_item_counts(cluster.get_status()) for count in counts)
        log_message(arguments, result.returncode, item_count, "items;", result.stderr.splitlines()[-1:])
        return result.returncode, item_count

    exit_code, item_count = run_rebalance("--lost-site", f"site-{site}")
    if exit_code != 0:
        cluster.put_secret("cycle/0")
        run_rebalance()  # Shows whether a put ends the stall.
    return exit_code == 0, f"expected exit code 0 and rebuilt stripes; actual exit code {exit_code} with {item_count} items of 41 secrets"


run_scenario(run_loss, "--sites", "6")
