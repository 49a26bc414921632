"""One put of a client with a fast clock evicts the results of other clients' puts that are in flight."""
import collections, os, struct, subprocess, threading, time
from cluster import IS_CONTROL, run_scenario

TRIAL_COUNT = 10
WRITER_COUNT = 30


def run_trial(cluster, path, environment):
    results, stop = [], threading.Event()

    def write_path(connection):
        while not stop.is_set():
            started_at = time.monotonic()
            status = cluster.send_request(connection, "POST", f"data/{path}", {"data": {"key": "value"}})[0]
            results.append((status, time.monotonic() - started_at))

    writers = [threading.Thread(target=write_path, args=(cluster.open_connection(index % 5),)) for index in range(WRITER_COUNT)]
    for writer in writers:
        writer.start()
    try:
        time.sleep(1)
        cluster.require_command("put", path, input="value", env=environment)
        time.sleep(0.5)
    finally:
        stop.set()
        for writer in writers:
            writer.join()
    return results


def run_trials(cluster):
    library, offset_file = cluster.root + "/shift_clock.so", cluster.root + "/offset"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, os.path.dirname(os.path.abspath(__file__)) + "/shift_clock.c"], check=True)
    with open(offset_file, "wb") as file:
        file.write(struct.pack("q", 0 if IS_CONTROL else 120))
    cluster.start_servers()
    environment = dict(os.environ, LD_PRELOAD=library, CLOCK_OFFSET_FILE=offset_file)
    results = [result for trial in range(TRIAL_COUNT) for result in run_trial(cluster, f"hot/{trial}", environment)]
    statuses = collections.Counter(status for status, _ in results)
    assert statuses[200] > len(results) // 2, f"most puts failed: {statuses}"
    durations = [duration for status, duration in results if status == 424 and duration < 3]
    print(f"expected: no put is indeterminate within 3 s; actual: {len(durations)} of {len(results)}, the slowest after {max(durations, default=0):.2f} s")
    return int(bool(durations))


run_scenario(run_trials)
