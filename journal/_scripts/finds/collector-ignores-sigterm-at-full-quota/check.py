import glob
from local_cluster import *
def check_termination(cluster):
    cluster.start_cluster("--sites", 4)
    process_id = cluster.get_process_id("collector-0")
    read_log = lambda: open(cluster.get_path("logs/collector-0.log")).read()
    def has_exited():
        try:
            return open("/proc/%d/stat" % process_id).read().rsplit(")", 1)[1].split()[0] == "Z"
        except OSError:
            return True
    manifest = sorted(glob.glob(cluster.get_path("data/collector-0/audit-state/database/MANIFEST-*")))[-1]
    if not IS_CONTROL:
        cluster.children.append(subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(process_id), "-P", manifest,
                                                  "-e", "trace=write", "-e", "inject=write:error=EDQUOT"]))
        if not wait_until(lambda: "the last round failed" in read_log(), 180, 1):
            raise RuntimeError("no round failed within 180 s")
    time.sleep(15)  # The next round starts 5 s after the previous one.
    os.kill(process_id, signal.SIGTERM)
    is_stopped = wait_until(has_exited, 40)
    print("expected: the collector exits within 40 s of SIGTERM; actual: it %s" % ("exits" if is_stopped else "still runs"))
    return int(not is_stopped)
run_test(check_termination)
