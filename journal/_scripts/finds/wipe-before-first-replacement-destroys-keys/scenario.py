"""4 machines of each site die with intact disks, and the other 6 lose theirs. The operator replaces the dead ones.

CONTROL=1: an earlier replacement and its `node wait` have surveyed the disks.
TWICE=1: each dead machine is replaced twice. RACK=1: only 5 members of one group lose their disks, and one other dies.
"""
import glob, json, os, shutil, subprocess, time
from local_cluster import IS_CONTROL, print_log, run_test

IS_RACK = os.environ.get("RACK") == "1"
SITES, DEAD_MEMBERS, WIPED_MEMBERS = ([0], [0], range(5, 10)) if IS_RACK else (range(4), range(4), range(4, 10))


def run_scenario(cluster):
    run, root = cluster.run_command, cluster.root_directory
    cluster.start_cluster("--sites", 4)
    if IS_CONTROL:
        run("dev", "kill", "node:3/0/9")
        run("dev", "replace", "node:3/0/9")
        time.sleep(3)
        run("node", "wait", "node-3-0-9")
    run("keys", "node", "prune")
    cluster.put_secrets(["accounts/%d" % index for index in range(300)])
    time.sleep(3)
    for site in SITES:
        for member in DEAD_MEMBERS:
            run("dev", "kill", "node:%d/0/%d" % (site, member), is_quiet=True)
            name = "node-%d-0-%d" % (site, member)
            shutil.copytree(cluster.get_path("data/" + name), root + "/dead-disks/" + name)
    for command in (["kill", "--wipe"], ["restart"]):
        for site in SITES:
            for member in WIPED_MEMBERS:
                run("dev", *command, "node:%d/0/%d" % (site, member), is_quiet=True)
    time.sleep(8)
    for _ in range(2 if os.environ.get("TWICE") == "1" else 1):
        for site in SITES:
            for member in DEAD_MEMBERS:
                run("dev", "kill", "node:%d/0/%d" % (site, member), is_quiet=True, must_succeed=False)
                run("dev", "replace", "node:%d/0/%d" % (site, member), is_quiet=True)
        if not IS_RACK:
            run("bootstrap")
        run("status", "--wait-healthy", "60s")
        time.sleep(3)
    if IS_RACK:
        run("refresh")
    run("get", "accounts/0", must_succeed=False)

    def count_recoverable_secrets(name):
        result = subprocess.run([cluster.binary, "recover", "--key", cluster.get_path("keys"), "--key", cluster.get_path("keys/retired"), "--writer-keys", cluster.get_path("keys/writer.keys"),
                                 "--all", "--output", root + "/" + name, *glob.glob(root + "/dead-disks/*")], capture_output=True, text=True)
        print_log("recover exited with", result.returncode, result.stderr.strip().splitlines()[-2:])
        return sum(json.loads(line)["status"] == "recovered" for line in result.stdout.splitlines())

    def count_keys():
        return len(glob.glob(cluster.get_path("keys/retired/node-*-0-[0-3].incarnation-1.nodekey")))

    before = count_keys(), count_recoverable_secrets("before")
    assert before[0] and (IS_RACK or before[1]), before
    print_log(run("keys", "node", "prune", must_succeed=False, is_quiet=True).stdout.replace(cluster.directory, "")[:600])
    after = count_keys(), count_recoverable_secrets("after")
    print("expected: %d keys stay, and recover returns %d secrets; actual: %d keys, %d secrets" % (*before, *after))
    return int(after != before)


run_test(run_scenario)
