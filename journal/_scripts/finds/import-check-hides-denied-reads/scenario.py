"""`import --check --from-vault` has a token that may list but not read. CONTROL=1 uses --dry-run instead."""
import os, socket, subprocess, time
from cluster import IS_CONTROL, run_scenario


def check_denied_source(cluster):
    if IS_CONTROL:
        cluster.start_cluster("--sites", "4")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    os.environ.update(VAULT_ADDR="http://" + address, VAULT_TOKEN="root")
    server = subprocess.Popen(["vault", "server", "-dev", "-dev-no-store-token", "-dev-root-token-id=root", "-dev-listen-address=" + address],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        deadline = time.monotonic() + 120
        while subprocess.run(["vault", "kv", "put", "secret/a", "key=value"], capture_output=True).returncode:
            assert time.monotonic() < deadline
            time.sleep(0.5)
        subprocess.run(["vault", "policy", "write", "lister", "-"], input=b'path "secret/metadata/*" { capabilities = ["list"] }', check=True)
        os.environ["VAULT_TOKEN"] = subprocess.check_output(["vault", "token", "create", "-policy=lister", "-field=token"], text=True)
        result = cluster.run_command("import", "--from-vault", "secret", "--dry-run" if IS_CONTROL else "--check", must_succeed=False)
    finally:
        server.kill()
    print(result.stderr)
    assert "permission denied" in result.stderr
    return result.returncode != 6, f"expected: exit code 6; actual: {result.returncode}"


run_scenario(check_denied_source)
