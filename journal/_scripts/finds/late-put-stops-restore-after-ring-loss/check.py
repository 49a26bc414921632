"""Follows the runbook for a lost writer key ring while a gateway still has that ring in memory."""
import os, shutil, subprocess, time
from local_cluster import IS_CONTROL, print_log, run_test


def check_restore(cluster):
    cluster.start_cluster("--sites", 4)
    ring_file, gateway_ring_file = cluster.get_path("keys/writer.keys"), cluster.get_path("keys/gateway-writer.keys")
    # Gateway 0 has its own copy of the ring, as on a separate host.
    shutil.copy(ring_file, gateway_ring_file)
    config_file = cluster.get_path("config/gateway-0.toml")
    with open(config_file) as config:
        text = config.read()
    with open(config_file, "w") as config:
        config.write(text.replace("keys/writer.keys", "keys/gateway-writer.keys"))
    cluster.run_command("dev", "restart", "gateway:0")
    paths = ["accounts/%03d" % index for index in range(300)]
    cluster.put_secrets(paths)
    key_file, backup_file = cluster.root_directory + "/backup.key", cluster.root_directory + "/backup.age"
    recipient = subprocess.run([cluster.binary, "backup-key", key_file], capture_output=True, text=True, check=True).stdout.strip()
    cluster.run_command("export", backup_file, "--recipient", recipient, is_quiet=True)

    os.remove(ring_file)
    os.remove(gateway_ring_file)
    cluster.run_command("keys", "writer", "create", ring_file)
    if not IS_CONTROL:
        status, _ = cluster.send_request(0, "POST", "data/" + paths[10], {"data": {"value": paths[10]}})
        print_log("put before the distribution of the ring:", status)
    shutil.copy(ring_file, gateway_ring_file + ".new")
    os.rename(gateway_ring_file + ".new", gateway_ring_file)
    time.sleep(2)

    def restore_backup():
        return cluster.run_command("import", backup_file, "--identity", key_file, "--overwrite", "--concurrency", 4, must_succeed=False)
    restore_backup()
    cluster.run_command("destroy", "sys/tokens", "--config", cluster.get_path("operator.toml"))
    cluster.token = cluster.run_command("token", "create", "reader", "--allow", "read:*", is_quiet=True).stdout.strip()
    exit_code = restore_backup().returncode
    if cluster.send_request(0, "GET", "data/" + paths[0])[0] != 200:
        raise RuntimeError("%s is unreadable, expected a restored secret" % paths[0])
    unreadable = [path for path in cluster.list_unreadable_paths(paths) if path != paths[10]]
    print("expected: the other 299 secrets are restored; actual: %d are unreadable after two imports, exit code %d" % (len(unreadable), exit_code))
    return 1 if unreadable else 0


run_test(check_restore)
