"""`import` ignores --value-encoding for JSON Lines."""
from local_cluster import *


def check_encoding(cluster):
    cluster.start_cluster("--sites", 4)
    source_file = cluster.root_directory + "/secrets"
    with open(source_file, "w") as output:
        output.write("path,value\naccounts/1,aHVudGVyMg==\n" if IS_CONTROL else '{"path":"accounts/1","value":"aHVudGVyMg=="}\n')
    result = cluster.run_command("import", source_file, "--value-encoding", "base64", must_succeed=IS_CONTROL)
    value = cluster.run_command("get", "accounts/1", must_succeed=result.returncode == 0).stdout
    print('expected: "hunter2" or a refusal; actual: exit code %d, and get returns %r' % (result.returncode, value))
    return int(result.returncode == 0 and value != "hunter2")


run_test(check_encoding)
