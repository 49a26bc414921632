"""The disk of --state is full for a moment. Clients replace imported secrets, and the import is resumed. Needs root for tmpfs.

CONTROL=1 interrupts the import with SIGINT instead. STAYS_FULL=1 frees the disk only after the import has exited.
"""
import json, os, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from cluster import IS_CONTROL, run_scenario

STAYS_FULL = os.environ.get("STAYS_FULL") == "1"
RECORD_COUNT = 1200
ROUND_COUNT = 3
PAGE_SIZE = 4096


def run_round(cluster, state_directory, prefix):
    paths = [f"{prefix}/{index:04}" for index in range(RECORD_COUNT)]
    source_file, state_file, filler_file = cluster.directory + "/source.jsonl", f"{state_directory}/{prefix}", state_directory + "/filler"
    with open(source_file, "w") as output:
        output.writelines(json.dumps({"path": path, "data": {"key": "imported"}}) + "\n" for path in paths)
    arguments = ["import", source_file, "--overwrite", "--state", state_file, "--dir", cluster.directory]
    process = subprocess.Popen([cluster.binary, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def get_log_size():
        return os.path.getsize(state_file + ".finished") if os.path.exists(state_file + ".finished") else 0

    def wait_for_log_size(size):
        while process.poll() is None and get_log_size() < size:
            time.sleep(0.001)

    def send_request(method, path, body=None):
        return cluster.send_request(cluster.open_connection(0), method, "data/" + path, body)

    def replace_imported(path):
        return send_request("GET", path)[0] == 200 and send_request("POST", path, {"data": {"key": "acknowledged"}, "options": {"cas": 1}})[0] == 200

    wait_for_log_size(2 * PAGE_SIZE - 600)
    if not IS_CONTROL:
        with open(filler_file, "wb", buffering=0) as filler:
            filler.write(bytes(1 << 17))
    wait_for_log_size(2 * PAGE_SIZE)
    if IS_CONTROL:
        process.send_signal(signal.SIGINT)
    else:
        if STAYS_FULL:
            process.wait()
        os.remove(filler_file)
    print("first run:", process.communicate()[0].strip().split("\n")[-2:], "log size:", get_log_size())
    candidate_paths = paths[650:900]
    with ThreadPoolExecutor(8) as executor:
        replaced_paths = [path for path, is_replaced in zip(candidate_paths, executor.map(replace_imported, candidate_paths)) if is_replaced]
    result = cluster.run_command(*arguments, must_succeed=False)
    secrets = [send_request("GET", path)[1]["data"] for path in replaced_paths]
    reverted_versions = [secret["metadata"]["version"] for secret in secrets if secret["data"]["key"] == "imported"]
    print(f"second run: exit code {result.returncode}, {result.stdout.strip()}; {len(replaced_paths)} replaced, "
          f"{len(reverted_versions)} reverted at versions {sorted(set(reverted_versions))}", flush=True)
    return len(reverted_versions)


def fill_state_disk(cluster):
    cluster.start_cluster("--sites", "4")
    state_directory = cluster.directory + "/import-state"
    os.mkdir(state_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128k", "tmpfs", state_directory], check=True)
    try:
        reverted_count = sum(run_round(cluster, state_directory, f"round-{index}") for index in range(ROUND_COUNT))
    finally:
        subprocess.run(["umount", "--lazy", state_directory])
    return reverted_count > 0, f"expected: 0 acknowledged successors of imported secrets reverted; actual: {reverted_count}"


run_scenario(fill_state_disk)
