"""Pauses an import --overwrite past its write timeout, and replaces the secrets that it has stored by check-and-set.

CONTROL=1 omits the pause, so the check-and-sets run beside the import.
"""
import json, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from cluster import IS_CONTROL, run_scenario

RECORD_COUNT = 300
ROUND_COUNT = 3


def run_round(cluster, directory):
    paths = [f"{directory}/{index:04}" for index in range(RECORD_COUNT)]
    source_file = cluster.directory + "/source.jsonl"
    with open(source_file, "w") as output:
        output.writelines(json.dumps({"path": path, "data": {"key": "imported"}}) + "\n" for path in paths)

    def replace_imported(path):
        connection = cluster.open_connection(0)
        return cluster.send_request(connection, "GET", "data/" + path)[0] == 200 and cluster.send_request(
            connection, "POST", "data/" + path, {"data": {"key": "acknowledged"}, "options": {"cas": 1}})[0] == 200

    connection = cluster.open_connection(0)
    process = subprocess.Popen([cluster.binary, "import", source_file, "--overwrite", "--dir", cluster.directory],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        while process.poll() is None and cluster.send_request(connection, "GET", "data/" + paths[140])[0] != 200:
            time.sleep(0.002)
        if not IS_CONTROL:
            process.send_signal(signal.SIGSTOP)
            time.sleep(6)
        with ThreadPoolExecutor(8) as executor:
            replaced_paths = [path for path, is_replaced in zip(paths, executor.map(replace_imported, paths)) if is_replaced]
    finally:
        process.send_signal(signal.SIGCONT)
    summary = process.communicate()[0].strip()
    secrets = [cluster.send_request(connection, "GET", "data/" + path)[1]["data"] for path in replaced_paths]
    reverted_versions = [secret["metadata"]["version"] for secret in secrets if secret["data"]["key"] == "imported"]
    print(f"import: exit code {process.returncode}, {summary}; {len(replaced_paths)} replaced, "
          f"{len(reverted_versions)} reverted at versions {sorted(set(reverted_versions))}")
    return len(reverted_versions)


def pause_import(cluster):
    cluster.start_cluster("--sites", "4")
    reverted_count = sum(run_round(cluster, f"round-{index}") for index in range(ROUND_COUNT))
    return reverted_count > 0, f"expected: 0 acknowledged successors of imported secrets reverted; actual: {reverted_count}"


run_scenario(pause_import)
