"""Two sites restart with clocks that are 90 s fast. A client reads all secrets, and the clocks then step back.

CONTROL=1 shifts no clock.

The client is `export` with its access records elsewhere, which stands for any long-lived user of the Go library.
"""
import json, os, signal, subprocess, time
from clock_cluster import ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test

PATHS = ["accounts/%d" % index for index in range(100)]


def format_current_time():
    return subprocess.getoutput("date -u +%FT%TZ")


def run_scenario(cluster):
    run, processes = cluster.run_command, [name for site in os.environ.get("SITES", "0 1").split() for name in list_site_processes(int(site))]
    cluster.start_aged_cluster(1, "--sites", 4)
    cluster.put_secrets(PATHS + ["a/%d" % i for i in range(200)])
    time.sleep(5)
    for name in processes:
        os.kill(cluster.get_process_id(name), signal.SIGTERM)
    time.sleep(8)
    cluster.set_clock_offset(processes, 0 if IS_CONTROL else 90)
    run("dev", "up")
    time.sleep(10)
    since = format_current_time()
    time.sleep(2)
    subprocess.run(cluster.binary + " backup-key %s/k > %s/k.pub" % ((cluster.root_directory,) * 2), shell=True)
    run("export", cluster.root_directory + "/b.age", "--recipients-file", cluster.root_directory + "/k.pub", "--concurrency", 1, "--access-log", cluster.root_directory + "/other")
    time.sleep(5)
    cluster.set_clock_offset(processes, 0)
    time.sleep(5)
    until = format_current_time()
    time.sleep(12)
    missed_count = 0
    for path in PATHS:
        result = run("access", "query", "--path", path, "--since", since, "--until", until, "--json", must_succeed=False, is_quiet=True)
        report = json.loads(result.stdout)
        print_log(path, "exit code", result.returncode, [(entry["name"], entry["node_count"]) for entry in report["recipients"]], report["gaps"])
        missed_count += result.returncode == 0 and not report["recipients"]
    print("expected: each of %d reads is listed, or a gap is reported; actual: %d missed with exit code 0" % (len(PATHS), missed_count))
    return int(missed_count > 0)


run_test(run_scenario, ClockCluster)
