import filecmp
from bundle_cluster import BundleCluster
from local_cluster import *


def run_scenario(cluster):
    cluster.start_cluster()
    directory_prefix = cluster.get_path("keys/node-0-0-0")
    bundle_prefix = cluster.get_path("bundles/%s/keys/node-0-0-0" % cluster.groups_by_site[0][0][0].split(":")[0])
    if not IS_CONTROL:
        os.truncate(bundle_prefix + ".pem", 0)
    arguments = ["node", "replace", "node-0-0-0", "--id", "ticket-1"]
    result = cluster.run_command(*arguments, must_succeed=False)
    if result.returncode != 0:
        shutil.copy(directory_prefix + ".pem", bundle_prefix + ".pem")
        result = cluster.run_command(*arguments, must_succeed=False)
    cluster.run_init(must_succeed=False)
    has_new_key = filecmp.cmp(directory_prefix + ".nodekey", bundle_prefix + ".nodekey", shallow=False)
    print("expected: a refusal, or the new node key in the bundle; actual: exit code %d, the %s key" % (result.returncode, "new" if has_new_key else "old"))
    return int(result.returncode == 0 and not has_new_key)


run_test(run_scenario, BundleCluster)
