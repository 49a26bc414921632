"""`keys sign` copies every revocation, fills the list, and then cannot rotate the authority."""
import glob, time
from local_cluster import *

KEY_COUNT = int(os.environ.get("KEY_COUNT", 20 if IS_CONTROL else 2100))


def check_rotation(cluster):
    run = cluster.run_command
    cluster.start_cluster("--sites", 4)
    for start in range(0, KEY_COUNT, 100):
        run("certificate", "revoke", *["--public-key=" + os.urandom(32).hex() for _ in range(min(100, KEY_COUNT - start))], is_quiet=True)
    os.rename(cluster.get_path("keys/ca.key"), cluster.root_directory + "/previous-ca.key")
    run("keys", "authority", "add", cluster.get_path("keys/ca.key"))
    time.sleep(3)
    run("certificate", "renew", *glob.glob(cluster.get_path("keys/*.pem")), is_quiet=True)
    time.sleep(3)
    sign = run("keys", "sign", must_succeed=False)
    retire = run("keys", "authority", "retire", must_succeed=False)
    print("expected: the rotation finishes with %d revoked keys; actual: exit codes sign %d, retire %d; %s"
          % (KEY_COUNT, sign.returncode, retire.returncode, sign.stderr.strip()[-200:]))
    return 1 if "which is the limit" in sign.stderr else 2 if sign.returncode or retire.returncode else 0


run_test(check_rotation)
