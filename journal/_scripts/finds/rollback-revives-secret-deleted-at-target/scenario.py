"""A rollback must not make a secret readable that was deleted at the target time."""
import datetime, time
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    cluster.start_cluster()
    run = cluster.run_command
    paths = ["app/deleted-again", "app/overwritten"]
    for path in paths:
        run("put", path, input_text="withdrawn")
        run("delete", path)
    time.sleep(2)
    target_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(2)
    if not IS_CONTROL:
        for path in paths:
            run("undelete", path)
        run("delete", paths[0])
    run("put", paths[1], input_text="current")
    print_log(run("rollback", "--prefix", "app", "--to-time", target_time, must_succeed=False).stdout)
    revived_paths = [path for path in paths if run("get", path, must_succeed=False).stdout == "withdrawn"]
    print("expected: no path returns the value that was deleted at the target time and not the latest before the rollback; actual:", revived_paths)
    return int(bool(revived_paths))


run_test(run_scenario)
