"""An import cannot print its summary, fails, and is repeated. With CONTROL=1 its output is writable."""
import json, os, subprocess
from cluster import IS_CONTROL, run_scenario


def repeat_failed_import(cluster):
    cluster.start_cluster("--sites", "4")
    source_file, state_file = cluster.directory + "/source.jsonl", cluster.directory + "/import.state"
    with open(source_file, "w") as output:
        print(json.dumps({"path": "accounts/0", "value": "source"}), file=output)
    command = [cluster.binary, "import", source_file, "--overwrite", "--state", state_file, "--dir", cluster.directory]
    with open(os.devnull if IS_CONTROL else "/dev/full", "w") as output:
        exit_code = subprocess.run(command, stdout=output, timeout=120).returncode
    has_state = os.path.exists(state_file)
    cluster.run_command("put", "accounts/0", "--cas", "1", "--timeout", "30s", input="later")
    if exit_code != 0:
        subprocess.run(command, timeout=120)
    value = cluster.run_command("get", "accounts/0", "--timeout", "30s").stdout
    return value != "later", f"expected: 'later'; actual: {value!r}, after a first run with exit code {exit_code} (state kept: {has_state})"


run_scenario(repeat_failed_import)
