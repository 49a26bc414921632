"""`rebuild` never scans a key range again, although it has seen that range's group lose stripes."""
import glob, re, time
from local_cluster import *


def check_rebuild(cluster):
    run = cluster.run_command
    cluster.start_cluster()
    cluster.put_secrets(["secrets/%d" % index for index in range(400)])

    def replace_five_nodes():
        for member in range(5):
            run("dev", "kill", "node:4/0/%d" % member)
        for member in range(5):
            run("dev", "replace", "node:4/0/%d" % member)

    run("dev", "replace", "site:3")
    if IS_CONTROL:
        replace_five_nodes()
    time.sleep(15)  # The group recovers its records.
    rebuild = cluster.start_command("rebuild", "--bytes-per-second", 700000)
    time.sleep(8)
    if not IS_CONTROL:
        if rebuild.poll() is not None:
            raise RuntimeError("the rebuild has ended, expected it to run")
        replace_five_nodes()
    exit_code = rebuild.wait(240)
    output = open(rebuild.output_file).read()
    print(output[-900:])
    status = run("status", "--wait-healthy", "20s", must_succeed=False)
    print(status.stdout)
    report = json.loads(run("rebuild", "--json", is_quiet=True).stdout)
    print(report)
    print("expected: exit code 0 only with whole stripes; actual: exit code %d (%r), then status exits with %d and a second run rebuilds %d stripes"
          % (exit_code, output.splitlines()[-1], status.returncode, report["rebuilt_stripes"]))
    return int(exit_code == 0 and report["rebuilt_stripes"] > 0)


run_test(check_rebuild)
