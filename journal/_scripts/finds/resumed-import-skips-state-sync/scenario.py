"""An import is killed between the append of an entry and its sync, and then resumed. CONTROL=1 omits the first run."""
import json, subprocess
from cluster import IS_CONTROL, run_scenario


def resume_import(cluster):
    cluster.start_cluster("--sites", "4")
    backup_file, state_file, trace_file = (cluster.directory + name for name in ("/backup.jsonl", "/import.state", "/trace"))
    with open(backup_file, "w") as output:
        print(json.dumps({"path": "accounts/0", "value": "backup"}), file=output)

    def count_import_syncs(*options):
        subprocess.run(["strace", "-f", "-o", trace_file, "-P", state_file + ".finished", "-e", "trace=fsync,fdatasync", *options,
                        cluster.binary, "import", backup_file, "--overwrite", "--state", state_file, "--dir", cluster.directory], timeout=120)
        return sum("sync" in line and line.endswith("= 0\n") for line in open(trace_file))

    cluster.run_command("put", "accounts/0", "--timeout", "30s", input="different")
    sync_count = 0 if IS_CONTROL else count_import_syncs("-e", "inject=fsync,fdatasync:error=EINTR:signal=KILL")
    assert cluster.run_command("get", "accounts/0").stdout == "different"
    sync_count += count_import_syncs()
    assert cluster.run_command("get", "accounts/0").stdout == "backup"
    return sync_count == 0, f"expected: at least 1 sync of the entry of the written secret; actual: {sync_count}"


run_scenario(resume_import)
