"""Drains 2 members of a group under writes, and restarts one of them. CONTROL=1 restarts neither before the check."""
import itertools, os, signal, threading, time

from cluster import IS_CONTROL, log_message, map_concurrently, run_scenario, wait_until

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 120))


def restart_drained_pairs(cluster):
    stop_event, failures, rounds = threading.Event(), [], []

    def write_secrets(writer):
        for index in itertools.count():
            if stop_event.wait(0.02):
                return
            cluster.send_request(4, "POST", f"data/load/{writer}-{index % 3 if writer < 2 else index}", {"data": {"value": "x"}})

    def restart_pairs(site):
        def get_group():
            return cluster.get_status()["groups"][site]

        def is_repaired():
            group = get_group()
            return group["is_scan_complete"] and not group["items_awaiting_repair"]
        for first in itertools.cycle(range(0, 10, 2)):
            if failures or time.monotonic() > deadline:
                return
            for member in (first, first + 1):
                os.kill(cluster.get_process_id(f"node-{site}-0-{member}"), signal.SIGTERM)
            time.sleep(4 + site / 2)
            if not IS_CONTROL:
                cluster.run_command("dev", "restart", f"node:{site}/0/{first}")
            time.sleep(6)
            group = get_group()
            rounds.append(site)
            log_message(f"group {site}, member {first + 1} drained: {group['items_awaiting_repair']} items await repair, {group['rebuilt_items']} rebuilt")
            if group["is_scan_complete"] and group["items_awaiting_repair"] < 100:
                failures.append(site)
            for member in range(first + (not IS_CONTROL), first + 2):
                cluster.run_command("dev", "restart", f"node:{site}/0/{member}")
            wait_until(lambda: len(get_group()["members"] or []) == 10 and is_repaired(), 15)
    cluster.start_cluster()
    cluster.put_secrets([f"accounts/{index}" for index in range(3000)], thread_count=1)
    cluster.wait_until_healthy()
    deadline = time.monotonic() + DURATION_SECONDS
    for writer in range(4):
        threading.Thread(target=write_secrets, args=(writer,), daemon=True).start()
    map_concurrently(restart_pairs, range(3))
    stop_event.set()
    return not failures, f"expected: repair waits for the drained member; actual: spares took its slots in {len(failures)} of {len(rounds)} rounds"


run_scenario(restart_drained_pairs)
