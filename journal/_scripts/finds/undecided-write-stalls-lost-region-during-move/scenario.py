"""Two sites are lost during a rebalance while clients put. `rebalance --lost-group` must finish, and writes must resume.

CONTROL=1 omits the puts at the time of the loss. MOVE=0 omits the unfinished rebalance instead.
"""
import concurrent.futures, itertools, os, signal, threading, time
from local_cluster import IS_CONTROL, print_log, run_test, wait_until


def run_scenario(cluster):
    cluster.start_cluster()
    run = cluster.run_command
    paths = ["static/%d" % index for index in range(100)]
    cluster.put_secrets(paths)
    run("dev", "add-group", "--site", 5)
    if os.environ.get("MOVE") == "0":
        run("rebalance", "--batch-ranges", 1024)
    else:
        process = cluster.start_command("rebalance", "--batch-ranges", 1024)
        assert wait_until(lambda: cluster.load_map_file().get("moves"), 90), "no move started within 90 s"
        process.kill()
        time.sleep(6)  # The target inherits the votes.
    stop_event, counter = threading.Event(), itertools.count()

    def put_until_stopped():
        while not stop_event.wait(0.02):
            cluster.send_request(0, "POST", "data/load/%d" % next(counter), {"data": {"value": "x"}})
    threads = [threading.Thread(target=put_until_stopped, daemon=True) for _ in range(0 if IS_CONTROL else 24)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    kills = [cluster.start_command("dev", "kill", "--wipe", "site:%d" % site) for site in (3, 4)]
    assert [process.wait() for process in kills] == [0, 0], "dev kill failed"
    time.sleep(2)
    stop_event.set()
    for thread in threads:
        thread.join()
    time.sleep(3)
    # A worker fences an undecided item within 35 s, so the timeouts exceed that.
    result = run("rebalance", "--lost-group", "3,4", "--stall-timeout", "45s", must_succeed=False)
    if result.returncode:
        print_log(result.stdout)
        result = run("rebalance", "--stall-timeout", "40s", must_succeed=False)
    print_log(run("status", must_succeed=False, is_quiet=True).stdout.splitlines()[0])
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        statuses = list(pool.map(lambda index: cluster.send_request(0, "POST", "data/later/%d" % index, {"data": {"value": "x"}})[0], range(100)))
    refused_count, unreadable_count = sum(status != 200 for status in statuses), len(cluster.list_unreadable_paths(paths))
    print("expected: exit code 0, and no refusal; actual: exit code %d, %d of 100 puts and %d of 100 reads refused" % (result.returncode, refused_count, unreadable_count))
    return int(bool(result.returncode or refused_count or unreadable_count))


run_test(run_scenario)
