"""Revokes one more key in a healthy cluster that has 4,000 revoked keys, or 10 with CONTROL=1."""
from local_cluster import *

KEY_COUNT = 10 if IS_CONTROL else int(os.environ.get("KEY_COUNT", "4000"))


def check_revocation(cluster):
    def revoke_keys(key_count):
        start_time, previous_seconds = time.time(), os.times().children_user
        result = cluster.run_command("certificate", "revoke", *["--public-key=" + os.urandom(32).hex() for _ in range(key_count)],
                                     must_succeed=False, is_quiet=True)
        print_log("revoke %d keys: exit code %d after %.1f s, with %.1f s of CPU time" % (
            key_count, result.returncode, time.time() - start_time, os.times().children_user - previous_seconds), result.stderr.strip())
        return result.returncode

    cluster.start_cluster("--sites", os.environ.get("SITES", "5"))
    if revoke_keys(KEY_COUNT) != 0:
        raise RuntimeError("the first revocation failed")
    time.sleep(5)
    exit_codes = [revoke_keys(1) for _ in range(2)]
    start_time = time.time()
    cluster.run_command("put", "secret", input_text="value", must_succeed=False)
    print_log("the put took %.1f s" % (time.time() - start_time))
    print("expected: a revocation exits with 0; actual: the exit codes are", exit_codes)
    return int(0 not in exit_codes)


run_test(check_revocation)
