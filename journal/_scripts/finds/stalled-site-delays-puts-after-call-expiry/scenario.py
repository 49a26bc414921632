"""Freezes the file system of one site for 42 s, under 20 puts and 20 reads a second through another site's gateway."""
import datetime, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback

binary, root_directory = os.path.abspath(sys.argv[1]), tempfile.mkdtemp()
directory, disk, mounts = root_directory + "/cluster", root_directory + "/disk", []
FREEZE_SECONDS, MAX_MEDIAN_MILLISECONDS = 42, 1000


def run_command(*arguments):
    subprocess.run([binary, *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL)


def mount_path(command, path):
    subprocess.run(f"{command} {path}", shell=True, check=True)
    mounts.append(path)


def run_scenario():
    run_command("dev", "up")
    run_command("dev", "down")
    mount_path(f"mkdir {disk} && truncate -s 4G {disk}.img && mkfs.ext4 -q {disk}.img && mount -o loop,noinit_itable {disk}.img", disk)
    for name in [f"node-1-0-{member}" for member in range(10)]:
        mount_path(f"cp -a {directory}/data/{name} {disk}/ && mount --bind {disk}/{name}", f"{directory}/data/{name}")
    run_command("dev", "up")
    run_command("bench", "--secrets", "600", "--duration", "0", "--max-size", "300")
    start_time = time.time() + 4
    bench = subprocess.Popen([binary, "bench", "--dir", directory, "--http", "--sites", "0", "--rate", "40", "--reads", "1", "--writes", "1",
                              "--zipf", "0", "--max-size", "300", "--timeout", "12s", "--duration", f"{FREEZE_SECONDS - 2}s", "--json",
                              "--start-at", datetime.datetime.fromtimestamp(start_time, datetime.UTC).isoformat()], stdout=subprocess.PIPE)
    time.sleep(start_time - time.time())
    if os.environ.get("CONTROL") != "1":
        subprocess.run(["fsfreeze", "-f", disk], check=True)
    timeline = json.loads(bench.communicate()[0])["timeline"]
    medians = [round(row["writes"]["latency_ms"]["p50"]) for row in timeline]
    print("median put latency of each second, in ms:", *medians)
    actual = sorted(medians[33:])[len(medians[33:]) // 2]
    print(f"expected: a median put below {MAX_MEDIAN_MILLISECONDS} ms from second 33; actual: {actual} ms")
    return int(actual >= MAX_MEDIAN_MILLISECONDS)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    exit_code = run_scenario()
except Exception:
    traceback.print_exc()
    exit_code = 2
finally:
    if mounts:
        subprocess.run(["fsfreeze", "-u", disk], capture_output=True)
    subprocess.run([binary, "dev", "down", "--dir", directory], capture_output=True)
    for path in reversed(mounts):
        subprocess.run(["umount", path])
    shutil.rmtree(root_directory, ignore_errors=True)
sys.exit(exit_code)
