"""Spends a gateway's spare budget, then pauses rack 3 of each site, and 2.8 s later rack 4. Repair is off, to save CPU time."""
import datetime, json, os, pathlib, shutil, signal, subprocess, sys, tempfile, time, traceback

binary, root_directory = os.path.abspath(sys.argv[1]), tempfile.mkdtemp()
directory = pathlib.Path(root_directory, "cluster")
PERIOD_SECONDS, PAUSE_SECONDS, STAGGER_SECONDS, ROUND_COUNT = 13, 7, 2.8, 3


def run_command(*arguments):
    subprocess.run([binary, *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL)


def signal_rack(member, signal_number):
    for pid_file in directory.glob(f"run/node-*-0-{member}.pid"):
        os.kill(int(pid_file.read_text().split()[0]), signal_number)


def run_scenario():
    run_command("dev", "up")
    run_command("dev", "down")
    for configuration in directory.glob("config/node-*.toml"):
        configuration.write_text("repair_delay = '30m'\n" + configuration.read_text())
    run_command("dev", "up")
    run_command("bench", "--secrets", "600", "--duration", "0", "--max-size", "300")
    start_time = time.time() + 4
    bench = subprocess.Popen([binary, "bench", "--dir", directory, "--http", "--sites", "0", "--rate", "44", "--reads", "1", "--writes", "1",
                              "--zipf", "0", "--max-size", "300", "--timeout", "12s", "--duration", f"{PERIOD_SECONDS * ROUND_COUNT}s", "--json",
                              "--start-at", datetime.datetime.fromtimestamp(start_time, datetime.UTC).isoformat()], stdout=subprocess.PIPE)
    for round_index in range(ROUND_COUNT):  # The first round spends the budget.
        time.sleep(max(0, start_time + round_index * PERIOD_SECONDS - time.time()))
        signal_rack(3, signal.SIGSTOP)
        time.sleep(STAGGER_SECONDS)
        if round_index > 0 and os.environ.get("CONTROL") != "1":
            signal_rack(4, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS - STAGGER_SECONDS)
        signal_rack(3, signal.SIGCONT)
        signal_rack(4, signal.SIGCONT)
    timeline = json.loads(bench.communicate()[0])["timeline"]
    failure_counts = [row["writes"]["requests"] - row["writes"]["succeeded"] for row in timeline]
    print("failed puts of each second:", *failure_counts)
    actual = sum(failure_counts[PERIOD_SECONDS::PERIOD_SECONDS])
    print(f"expected: no failed put in the first second of a pause; actual: {actual}")
    return int(actual > 0)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    exit_code = run_scenario()
except Exception:
    traceback.print_exc()
    exit_code = 2
finally:
    subprocess.run([binary, "dev", "down", "--dir", directory], capture_output=True)
    shutil.rmtree(root_directory, ignore_errors=True)
sys.exit(exit_code)
