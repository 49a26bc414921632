"""New script for K22: fills all 40 disks with secrets, destroys half, and writes again. Needs root for tmpfs."""
import os
import shutil
import time

from cluster import SetupError, log_message, map_concurrently, run_scenario, wait_until


def destroy_in_full_cluster(cluster, _):
    cluster.start_cluster("--sites", "4")
    cluster.run_command("dev", "down")
    directories = [cluster.get_data_directory(site, member) for site in range(4) for member in range(10)]
    for directory in directories:
        cluster.mount_tmpfs(directory, 16)
    cluster.run_command("dev", "up")
    cluster.wait_until_healthy()
    stored_paths, refused_batch_count = [], 0
    for batch_index in range(800):  # A compact item has an eighth of its secret.
        paths = [f"accounts/{batch_index}/{index}" for index in range(12)]
        codes = map_concurrently(lambda path: cluster.put_secret(path, os.urandom(30000).hex())[0], paths, 12)
        stored_paths += [path for path, code in zip(paths, codes) if code == 200]
        refused_batch_count = 0 if 200 in codes else refused_batch_count + 1
        if refused_batch_count == 4:
            break
    else:
        raise SetupError("the cluster did not fill")
    log_message(len(stored_paths), "secrets; free KiB:", sorted(shutil.disk_usage(d).free >> 10 for d in directories))
    destroyed_paths = stored_paths[::2]
    results = map_concurrently(lambda path: cluster.run_command("destroy", path, must_succeed=False), destroyed_paths, 12)
    destroyed_count = sum(result.returncode == 0 for result in results)
    print(*{result.stderr[-200:] for result in results if result.returncode and result is results[-1]})
    time.sleep(15)
    log_message("free KiB:", sorted(shutil.disk_usage(d).free >> 10 for d in directories))
    accepts_puts = wait_until(lambda: all(cluster.put_secret(f"new/{index}", os.urandom(30000).hex())[0] == 200 for index in range(20)), 30)
    readable_count = sum(cluster.get_secret(path)[0] == 200 for path in stored_paths[1::2])
    is_correct = accepts_puts and destroyed_count == len(destroyed_paths) and readable_count == len(stored_paths[1::2])
    return int(not is_correct), (f"expected: {len(destroyed_paths)} destroys succeed, and puts resume; "
                                 f"actual: {destroyed_count} destroys, puts resume: {accepts_puts}, {readable_count} others readable")


run_scenario(destroy_in_full_cluster)
