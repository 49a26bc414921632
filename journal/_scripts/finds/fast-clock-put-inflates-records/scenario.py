"""The clock of one gateway is 30 days fast during one put."""
import concurrent.futures, statistics, time
from clock_cluster import DAY_SECONDS, ClockCluster
from local_cluster import IS_CONTROL, print_log, run_test

PUT_COUNT, SAMPLE_COUNT = 2200, 20


def run_scenario(cluster):
    def put_secret(path, gateway_index):
        return cluster.send_request(gateway_index, "POST", "data/" + path, {"data": {"value": path}})[0]

    def put_repeatedly(path, gateway_index):
        started_at = time.time()
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            statuses = list(pool.map(lambda _: put_secret(path, gateway_index), range(PUT_COUNT)))
        print_log(statuses.count(200), "of", PUT_COUNT, "puts of", path, "succeeded in", round(time.time() - started_at), "s")

    def count_written_bytes():
        """Returns the bytes that all nodes have passed to write and pwrite."""
        total = 0
        for name in (f"node-{site}-0-{member}" for site in range(5) for member in range(10)):
            with open(f"/proc/{cluster.get_process_id(name)}/io") as file:
                total += int(dict(line.split(": ") for line in file)["wchar"])
        return total

    cluster.start_cluster()
    cluster.set_clock_offset(["gateway-1"], 0 if IS_CONTROL else 30 * DAY_SECONDS)
    assert put_secret("accounts/first", 1) == 200
    cluster.set_clock_offset(["gateway-1"], 0)
    print_log("all clocks are correct")
    put_repeatedly("accounts/busy", 1)
    # Gateway 2 never had a wrong clock. It takes the time from the fence of the first busy path.
    assert put_secret("accounts/busy", 2) == 200
    put_repeatedly("accounts/other", 2)
    time.sleep(10)
    put_secret("accounts/other", 2)
    initial_bytes, durations = count_written_bytes(), []
    for _ in range(SAMPLE_COUNT):
        started_at = time.time()
        assert put_secret("accounts/other", 2) == 200
        durations.append(time.time() - started_at)
    kilobytes = (count_written_bytes() - initial_bytes) / SAMPLE_COUNT / 1000
    print(f"expected: the nodes write under 1,000 kB for each put of an idle path through another gateway; actual: {kilobytes:.0f} kB, "
          f"median {statistics.median(durations) * 1000:.0f} ms")
    return 0 if kilobytes < 1000 else 1


run_test(run_scenario, ClockCluster)
