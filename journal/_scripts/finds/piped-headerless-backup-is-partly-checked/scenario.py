"""Pipes a decrypted backup without its header after 4,060 line feeds. CONTROL=1 omits the line feeds."""
from cluster import IS_CONTROL, run_scenario


def import_backup(cluster):
    cluster.start_cluster("--sites", "4")
    record = '{"path":"a/%d","version":1,"created_time":"2027-01-07T14:20:31.402118Z","value_base64":"AAEC"}\n'
    text = "".join(record % index for index in range(30)) + '{"format":"sharevault-backup","secret_count":30}\n'
    result = cluster.run_command("import", "-", input=("" if IS_CONTROL else "\n" * 4060) + text, must_succeed=False)
    secret_count = len(cluster.run_command("list", "a").stdout.split())
    return result.returncode != 0 and secret_count > 0, f"expected: 0 secrets after a refusal; actual: exit code {result.returncode}, {secret_count} secrets"


run_scenario(import_backup)
