"""`token create` runs after `keys writer activate`, while a client has only the ring of step 1. CONTROL=1 omits it."""
import re, shutil
from cluster import IS_CONTROL, run_scenario


def create_token_during_rotation(cluster):
    cluster.start_cluster("--sites", "4")
    key_id = cluster.run_command("keys", "writer", "add").stdout.strip()
    ring_file, config_file = cluster.directory + "/step-1.keys", cluster.directory + "/step-1.toml"
    shutil.copy(cluster.directory + "/keys/writer.keys", ring_file)
    settings, count = re.subn(r"(?m)^writer_key_file = .*", f"writer_key_file = '{ring_file}'", open(cluster.directory + "/client.toml").read())
    assert count == 1
    with open(config_file, "w") as output:
        output.write(settings)
    cluster.run_command("keys", "writer", "activate", key_id)
    if not IS_CONTROL:
        cluster.run_command("token", "create", "billing", "--allow", "read:accounts", "--timeout", "30s")
    result = cluster.run_command("put", "accounts/0", "--config", config_file, "--timeout", "30s", input="value", must_succeed=False)
    print(result.stderr)
    assert result.returncode == 0 or "is older than" in result.stderr
    return result.returncode != 0, f"expected: a put under the old key exits with 0 before `keys sign`; actual: {result.returncode}"


run_scenario(create_token_during_rotation)
