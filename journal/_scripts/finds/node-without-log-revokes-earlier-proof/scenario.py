"""A node of an added group never starts. Minutes earlier, a gateway lost the tail of its log."""
import glob, json, os, shutil, signal, threading, time
from local_cluster import *


def crash_gateway(cluster):
    """Kills gateway 0 while it writes, deletes its unshipped log, and starts it again."""
    stop = threading.Event()

    def run_puts():
        while not stop.wait(0.02):
            cluster.send_request(0, "POST", "data/load", {"data": {"value": "load"}})
    thread = threading.Thread(target=run_puts)
    thread.start()
    time.sleep(3.5)
    process_id = cluster.get_process_id("gateway-0")
    open_files = [os.path.realpath(link) for link in glob.glob("/proc/%d/fd/*" % process_id)]
    os.kill(process_id, signal.SIGKILL)
    stop.set()
    thread.join()
    for file in open_files:
        if file.endswith(".msglog"):
            os.remove(file)
    cluster.run_command("audit", "declare", "--client", "gateway-0", "--lost")
    cluster.run_command("dev", "restart", "gateway:0")


def run_audit(cluster):
    result = cluster.run_command("audit", must_succeed=False)
    print("\n".join(line for line in result.stdout.splitlines() if line.startswith(("lost", "overdue", "gap", "  ")))[:900])
    return result


def run_scenario(cluster):
    cluster.start_cluster()
    cluster.put_secrets(["secret/%d" % index for index in range(100)])
    crash_gateway(cluster)
    time.sleep(75)
    first = run_audit(cluster)
    if first.returncode != 0 or "gateway-0" not in first.stdout:
        raise RuntimeError("the first audit exited with %d, expected 0 and a reconstructed log of gateway-0" % first.returncode)
    data_directory = cluster.get_path("data/node-1-1-3")
    if not IS_CONTROL:
        open(data_directory, "w").close()  # The node cannot start without a data directory.
    cluster.run_command("dev", "add-group", "--site", 1, must_succeed=IS_CONTROL)
    cluster.run_command("rebalance")
    if IS_CONTROL:
        time.sleep(7)
        os.kill(cluster.get_process_id("node-1-1-3"), signal.SIGKILL)
        shutil.rmtree(data_directory)
    else:
        os.remove(data_directory)
    cluster.run_command("node", "replace", "5/3", "--id", "ticket-1", "--powered-off")
    time.sleep(15)  # The installation of the new machine.
    cluster.run_command("dev", "restart", "node:1/1/3")
    cluster.run_command("status", "--wait-healthy", "1m")
    time.sleep(10)
    result = run_audit(cluster)
    print("expected: PROVED; actual:", result.stdout.strip().splitlines()[-1])
    return int(result.returncode != 0)


run_test(run_scenario)
