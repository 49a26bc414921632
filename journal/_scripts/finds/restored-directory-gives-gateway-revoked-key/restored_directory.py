"""The cluster directory is restored from the documented key backup after a gateway got new keys."""
import os, shutil, ssl, subprocess
from hosted_cluster import HostedCluster
from local_cluster import IS_CONTROL, run_test, wait_until


def test_restoration(cluster):
    cluster.release_directory = os.path.join(cluster.root_directory, "release")
    shutil.copytree(os.path.join(os.environ.get("SOURCE_DIRECTORY", "."), "deploy"), cluster.release_directory)
    os.symlink(cluster.binary, cluster.release_directory + "/sharevault")
    address = cluster.get_address(0, 4)
    cluster.gateways = cluster.gateways_by_site[0] = [address]
    cluster.run_init()
    cluster.install_hosts()
    cluster.run_command("bootstrap")
    cluster.run_command("status", "--wait-healthy", "1m")
    cluster.token = cluster.run_command("token", "create", "test", "--allow", "read+write:*", is_quiet=True).stdout.strip()
    cluster.tls_context = ssl.create_default_context(cafile=cluster.get_path("ca.pem"))
    cluster.put_secrets(["secret"])

    def install_gateways(addresses):
        cluster.gateways_by_site[0] = addresses
        cluster.run_init()
        cluster.install_host(address)

    def is_readable():
        return cluster.send_request(0, "GET", "data/secret")[0] == 200

    if not IS_CONTROL:
        install_gateways([])
        cluster.run_command("certificate", "revoke", cluster.get_path("keys/gateway-0.pem"))
        install_gateways([address])
    if not wait_until(is_readable, 30, 1):
        raise RuntimeError("the gateway does not serve before the restoration")

    # The file list of the key backup in docs/operations/keys.md.
    lost_directory = cluster.directory + ".lost"
    os.rename(cluster.directory, lost_directory)
    os.mkdir(cluster.directory, 0o700)
    subprocess.run(["cp", "-a", "keys", "ca.pem", "cluster.json", cluster.directory], cwd=lost_directory, check=True)
    if cluster.run_init(must_succeed=False).returncode != 0:
        print("expected: init refuses, or the gateway serves; actual: it refused")
        return 0
    cluster.install_host(address)
    is_serving = wait_until(is_readable, 25, 1)
    with open(cluster.get_host_directory(address) + "/units") as unit_file:
        print("expected: status 200; actual:", unit_file.read().strip(), "answers", str(cluster.send_request(0, "GET", "data/secret"))[:200])
    return int(not is_serving)


run_test(test_restoration, HostedCluster)
