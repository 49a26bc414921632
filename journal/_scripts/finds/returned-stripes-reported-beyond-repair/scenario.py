"""Hands stripes off to group 4, fills the disk of one of its members, hands off more, and restarts the primary site.

Needs root for tmpfs. CONTROL=1 leaves free space. CHECK=count judges the number of handed-off stripes,
and otherwise the script judges the stripes that are reported as beyond local repair.
"""
import collections, itertools, os, threading, time

from cluster import IS_CONTROL, SetupError, log_message, run_scenario, wait_until

HANDOFF_SITE, FULL_MEMBER, OWNER_POSITION, PATH_COUNT = 4, 9, 7, 20


def hand_off_beside_full_disk(cluster, is_finished):
    cluster.start_cluster("--sites", "5")
    full_node, data_directory = f"node:{HANDOFF_SITE}/0/{FULL_MEMBER}", cluster.get_data_directory(HANDOFF_SITE, FULL_MEMBER)
    cluster.run_command("dev", "kill", full_node)
    cluster.mount_tmpfs(data_directory, 16)
    cluster.run_command("dev", "restart", full_node)
    cluster.wait_until_healthy()

    def generate_paths(prefix, omitted_group, positions):
        return (path for path in (f"{prefix}/{index}" for index in range(1000000)) if omitted_group not in cluster.get_primary_groups(path)
                and cluster.get_positions(path, HANDOFF_SITE).index(FULL_MEMBER) in positions)

    def put_paths(paths, count):
        paths = list(itertools.islice(paths, count))
        cluster.put_secrets(paths, gateway_index=1)
        return paths

    def refill_disk():
        while not is_finished.wait(0.01) and not IS_CONTROL:
            cluster.fill_disk(data_directory)

    def get_group(site):
        return cluster.get_status()["groups"][site]

    def count_returned_items():
        return sum(node["items"] for node in get_group(0)["nodes"] if node)
    cluster.run_command("dev", "kill", "site:0")
    time.sleep(3)
    paths = put_paths(generate_paths("early", HANDOFF_SITE, (8, 9)), PATH_COUNT)
    time.sleep(2)
    threading.Thread(target=refill_disk, daemon=True).start()
    filler_paths = generate_paths("f" * 480, 0, (8, 9))  # Their records use up the store's preallocated space.
    for _ in range(7 if IS_CONTROL else 30):
        put_paths(filler_paths, 100)
        time.sleep(0.4)
        nodes = get_group(HANDOFF_SITE)["nodes"]
        if nodes[FULL_MEMBER]["records"] < nodes[0]["records"] - 20:
            break
    else:
        if not IS_CONTROL:
            raise SetupError("the full member still saves records")
    paths += put_paths(generate_paths("late", HANDOFF_SITE, (OWNER_POSITION,)), PATH_COUNT)
    wait_until(lambda: cluster.get_status()["handed_off_stripes"] == len(paths), 5)
    handoff_count = cluster.get_status()["handed_off_stripes"]
    cluster.run_command("dev", "restart", "site:0")
    time.sleep(15)
    log_message(f"status counted {handoff_count} of {len(paths)} handed-off stripes; 15 s after its restart, site 0 has {count_returned_items()} items")
    cluster.run_command("dev", "restart", f"node:{HANDOFF_SITE}/0/0")  # A new epoch starts a scan.
    time.sleep(20)
    log_message(f"after a new epoch, site 0 has {count_returned_items()} items")
    rebuild = cluster.run_command("rebuild", "--stall-timeout", "5s", must_succeed=False)
    log_message("rebuild exited with", rebuild.returncode, rebuild.stdout.decode())
    problem = get_group(HANDOFF_SITE).get("problem", "")
    print(cluster.get_status_text())
    cluster.run_command("dev", "down")
    share_counts = [cluster.count_shares_on_disks(site) for site in range(4)]
    histogram = dict(collections.Counter(sum(counts.get(path, 0) for counts in share_counts) for path in paths))
    if os.environ.get("CHECK") == "count":
        return handoff_count >= len(paths), f"expected: status counts {len(paths)} handed-off stripes; actual: {handoff_count}"
    return "beyond local repair" not in problem, f"expected: no stripe is beyond local repair; actual: {problem!r}, secrets by shares in their primary groups {histogram}"


def run_with_filler(cluster):
    is_finished = threading.Event()
    try:
        return hand_off_beside_full_disk(cluster, is_finished)
    finally:
        is_finished.set()


run_scenario(run_with_filler)
