from local_cluster import *


def run_scenario(cluster):
    cluster.start_cluster()
    cluster.run_command("dev", "kill", "site:4")
    waiter = cluster.start_command("node", "wait", "4/0", "--version", "v99.0.0", "--timeout", "15s" if IS_CONTROL else "90s")
    time.sleep(5)
    if not IS_CONTROL:
        cluster.start_command("rebalance", "--lost-group", 4)
    exit_code = waiter.wait(150)
    print("expected: a failure for the dead node 4/0; actual: exit code %d, %s" % (exit_code, open(waiter.output_file).read().strip()))
    return int(exit_code == 0)


run_test(run_scenario)
