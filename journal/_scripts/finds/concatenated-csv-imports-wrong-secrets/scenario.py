"""Imports two joined CSV files, and one with zero bytes. CONTROL=1 imports only the first file."""
from cluster import IS_CONTROL, run_scenario


def import_files(cluster):
    cluster.start_cluster("--sites", "4")
    for suffix in ["value,path\nsecret,b\n", "path,value_base64\nc,MQ==\n", "\ufeffvalue,path\nsecret,b\n", "d,se\0\0\0\0"]:
        with open(file := cluster.directory + "/secrets.csv", "w", encoding="utf-8") as output:
            output.write("path,value\na,1\n" + ("" if IS_CONTROL else suffix))
        print(cluster.run_command("import", file, "--overwrite", must_succeed=IS_CONTROL).stderr)
    wrong = [path for path in ["value", "path", "secret", "c", "d"] if cluster.run_command("get", path, must_succeed=False).returncode == 0]
    return bool(wrong), f"expected: no wrong secret; actual: {wrong}"


run_scenario(import_files)
