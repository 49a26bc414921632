from cluster import *

members = [4, 5, 6]
is_killed = os.environ.get("KILL") == "1"


def send_load(seconds):
    deadline, index = time.monotonic() + seconds, 0
    while time.monotonic() < deadline:
        index += 1
        send_request(0, "POST", f"data/k{index}", {"data": {"value": "x"}})


def remove_fillers():
    for mount in mounts:
        os.remove(mount + "/filler")


def restart_with_full_disks():
    run_command("dev", "down")
    for member in members:
        path = f"{directory}/data/node-1-0-{member}"
        subprocess.run(f"mv {path} {path}.old && mkdir {path} && mount -t tmpfs -o size=96m,mode=700 tmpfs {path} && cp -a {path}.old/. {path}", shell=True, check=True)
        mounts.append(path)
    run_command("dev", "up")
    send_load(3)
    for mount in mounts:
        subprocess.run(["dd", "if=/dev/zero", f"of={mount}/filler", "bs=1M"], capture_output=True)
    send_load(8)
    if is_control:
        remove_fillers()
        send_load(15)
    for member in members:  # One at a time, by SIGTERM.
        if is_killed:
            run_command("dev", "kill", f"node:1/0/{member}")
        run_command("dev", "restart", f"node:1/0/{member}")
        send_load(6)
    if not is_control:
        remove_fillers()
    run_command("dev", "up")
    send_load(5)
    time.sleep(25)
    for _ in range(3):
        result = run_command("audit", is_checked=False)
        if result.returncode == 0:
            break
        time.sleep(10)
    print(result.stdout[-1500:], result.stderr)
    print(f"expected: no disk was lost, so the audit ends proved; actual: exit code {result.returncode}")
    return 0 if result.returncode == 0 else 1 if "lack a log" in result.stdout else 2


run_scenario(restart_with_full_disks)
