"""A read-only client reads from two sites, one of which has missed an undelete. Usage: undelete.py BINARY"""
import collections, concurrent.futures, os, subprocess, time
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    cluster.start_cluster("--sites", 4)
    paths = ["app/%d" % index for index in range(8)]
    cluster.put_secrets(paths)
    for name, rights in {"reader": "read:app", "writer": "read+write:app"}.items():
        cluster.run_command("certificate", "issue", name, "--allow", rights, "--output-directory", cluster.root_directory)
    for path in paths:
        assert cluster.send_request(0, "DELETE", "data/" + path)[0] == 204
    time.sleep(3)
    cluster.run_command("dev", "partition", "site:3")
    time.sleep(8)
    for path in paths:
        for _ in range(5):
            if cluster.send_request(0, "POST", "undelete/" + path, {"versions": [1]})[0] == 204:
                break
        else:
            raise RuntimeError("the undelete of %s failed" % path)
    time.sleep(12)
    cluster.run_command("dev", "kill", "site:1")
    cluster.run_command("dev", "kill", "site:2")
    cluster.run_command("dev", "heal")

    def read_secret(name, path):
        result = subprocess.run([cluster.binary, "get", path, "--config", os.path.join(cluster.root_directory, name + ".toml")], capture_output=True, text=True)
        return result.returncode, result.stderr[-200:]
    start_time = time.time()
    while True:
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            results = list(pool.map(lambda path: read_secret("writer" if IS_CONTROL else "reader", path), paths[:4]))
        print_log("reader", results[0], [result[0] for result in results])
        if not any(result[0] for result in results) or time.time() - start_time > 60:
            break
        time.sleep(5)
    print_log("writer", [read_secret("writer", path)[0] for path in paths[4:]])
    failure_count = sum(result[0] != 0 for result in results)
    print("expected: 4 reads succeed from 8 surviving shares; actual: %d refused after %d s" % (failure_count, time.time() - start_time))
    return int(failure_count > 0)


run_test(run_scenario)
