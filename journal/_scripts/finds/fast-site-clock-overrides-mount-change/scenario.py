"""A change of the mount fails while the clock of its site is 60 days fast. A later change is acknowledged."""
import os, time
from clock_cluster import DAY_SECONDS, ClockCluster, list_site_processes
from local_cluster import IS_CONTROL, print_log, run_test


def run_scenario(cluster):
    def count_retained_versions(path, gateway_index):
        for _ in range(4):
            cluster.put_secrets([path], gateway_index)
        return len(cluster.send_request(2, "GET", "metadata/" + path)[1]["data"]["versions"])

    cluster.start_cluster()
    paths = [f"accounts/{index}" for index in range(20)]
    cluster.put_secrets(paths, 1)
    process_names = ["gateway-0"] if os.environ.get("SCOPE") == "gateway" else list_site_processes(0)
    cluster.set_clock_offset(process_names, 0 if IS_CONTROL else 60 * DAY_SECONDS)
    print_log("max_versions 1:", cluster.send_request(0, "POST", "config", {"max_versions": 1}))
    cluster.set_clock_offset(process_names, 0)
    status, body = cluster.send_request(1, "POST", "config", {"max_versions": 10})
    assert status in (200, 204), (status, body)
    print_log("max_versions 10 is acknowledged")
    time.sleep(15)
    limits = [cluster.send_request(index, "GET", "config") for index in range(5)]
    print_log("limits:", [body["data"]["max_versions"] if status == 200 else status for status, body in limits])
    retained_counts = [count_retained_versions(f"present/{index}", index) for index in range(5)]
    print_log("retained of 4 versions, by gateway:", retained_counts)
    for site in (3, 4):
        cluster.run_command("dev", "kill", f"site:{site}")
    time.sleep(35)
    unreadable_count = len(cluster.list_unreadable_paths(paths, 1))
    cluster.run_command("dev", "down")
    cluster.set_clock_offset(["all"], 11 * DAY_SECONDS)
    os.environ["CLOCK_OFFSET_FILE"] = cluster.clock_directory + "/all.toml"
    cluster.thread_state.__dict__.clear()
    cluster.start_cluster()
    time.sleep(15)
    later_count = count_retained_versions("later", 1)
    print(f"expected: 4 retained versions at each gateway, now and 11 days later, and 0 unreadable secrets with two sites down; "
          f"actual: {retained_counts} and {later_count} versions, and {unreadable_count} of {len(paths)} unreadable")
    return 0 if retained_counts == [4] * 5 and later_count == 4 and not unreadable_count else 1


run_test(run_scenario, ClockCluster)
