"""Repeats `node replace HOST --id ID --inventory FILE` for a new address. The control keeps the address."""
import os
from deployed_cluster import IS_CONTROL, run_test


def check_repetition(cluster):
    cluster.start_cluster()
    old_host = cluster.groups[0][0][0]
    cluster.wipe_host(old_host)
    if not IS_CONTROL:
        cluster.groups[0][0][0] = cluster.get_host(0, 99)
        cluster.write_inventory()
    arguments = ["node", "replace", old_host, "--id", "ticket-1", "--powered-off", "--inventory", cluster.inventory_file]
    first = cluster.run_command(*arguments, must_succeed=False)
    if first.returncode:  # Added with the fix, which refuses the host before any effect.
        assert "with GROUP/MEMBER" in first.stderr and not os.path.exists(cluster.directory + "/replacements"), first.stderr
        arguments[2] = "0/0"
        first = cluster.run_command(*arguments)
    second = cluster.run_command(*arguments, must_succeed=False)
    print("expected: the repetition exits with 0 and the same output; actual: exit code %d, %s" % (second.returncode, (second.stderr or second.stdout).strip()))
    return 0 if second.returncode == 0 and second.stdout == first.stdout else 1 if "has no node" in second.stderr else 2


run_test(check_repetition, site_count=4)
