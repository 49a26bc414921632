"""Two sites stop while the collector has space for less than two more copies of its state. Needs root for tmpfs.

CONTROL=1 stops one site.
"""
from cluster import *

DISK_BYTES = 256 << 20


def get_collector_status(cluster):
    return json.loads(cluster.run_command("status", "--json", must_succeed=False).stdout)["collectors"][0]


def measure_log_age(directory):
    return time.time() - max(entry.stat().st_mtime for entry in os.scandir(os.path.join(directory, "logs", "node-0-0")))


def stop_sites(cluster, directory):
    cluster.run_command("dev", "restart", "collector")
    load = Load(cluster, range(5), rate=250, path_count=1000000, thread_count=40, write_ratio=1)
    time.sleep(30)
    load.stop_requests()
    time.sleep(20)
    status = get_collector_status(cluster)
    free_bytes = DISK_BYTES // 8 + status["state_bytes"] * 3 // 2
    with open(os.path.join(directory, "ballast"), "wb") as file:
        file.write(bytes(shutil.disk_usage(directory).free - free_bytes))
    log_step(status)
    sites = (4,) if IS_CONTROL else (3, 4)
    for site in sites:
        cluster.run_command("dev", "kill", f"site:{site}")
    for _ in range(6):
        time.sleep(10)
        log_step(f"log age {measure_log_age(directory):.0f} s; {shutil.disk_usage(directory).free - DISK_BYTES // 8} bytes above the reserve")
    log_age = measure_log_age(directory)
    log_step(get_collector_status(cluster))
    with open(cluster.get_path("logs", "node-0-0-0.log")) as file:
        log_step(*[line[:400] for line in file if "collector" in line][-1:])
    report = cluster.run_audit("--logs", os.path.join(directory, "logs"))
    return log_age < 20, (f"expected: running nodes ship their logs; actual: "
                          f"the log of node 0/0 is {log_age:.0f} s old, {describe_verdict(report)}")


def scenario(cluster):
    directory = cluster.get_path("data", "collector-0")
    cluster.run_command("dev", "kill", "collector")
    os.rename(directory, directory + ".saved")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES},mode=700", "tmpfs", directory], check=True)
    try:
        shutil.copytree(directory + ".saved", directory, dirs_exist_ok=True, symlinks=True)
        return stop_sites(cluster, directory)
    finally:
        cluster.run_command("dev", "down", must_succeed=False)
        subprocess.run(["umount", "-l", directory])


run_scenario(scenario)
