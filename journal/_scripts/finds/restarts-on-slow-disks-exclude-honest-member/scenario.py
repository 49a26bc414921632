"""Members 7 to 9 restart in turn while the syncs of members 0 to 6 take 0.7 s. CONTROL=1 omits the delay."""
from local_cluster import *
def run_scenario(cluster):
    cluster.start_cluster()
    cluster.put_secrets(["p/%d" % index for index in range(200)])
    for member in range(0 if IS_CONTROL else 7):
        cluster.children.append(subprocess.Popen([
            "strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
            "-e", "inject=fsync,fdatasync:delay_enter=700000", "-p", str(cluster.get_process_id("node-0-0-%d" % member))]))
    for index in range(28):
        cluster.run_command("dev", "restart", "node:0/0/%d" % (7 + index % 3), is_quiet=True)
        time.sleep(5)
    with open(cluster.get_path("logs/node-0-0-5.log")) as log_file:
        lines = [line for line in log_file if "installed epoch" in line or "excluding a suspect" in line]
    print("".join(line[16:24] + " " + " ".join(line.split()[-2:]) + "\n" for line in lines))
    suspects = [int(line.split("member=")[1]) for line in lines if "suspect" in line]
    print("expected: no suspect among members 0 to 6; actual: suspects", suspects)
    return int(any(member < 7 for member in suspects))
run_test(run_scenario)
