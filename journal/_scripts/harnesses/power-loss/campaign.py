#!/usr/bin/env python3
"""Usage: campaign.py BINARY HISTORYCHECK CLUSTER_DIRECTORY OUTPUT_DIRECTORY SEED SECONDS FAULT_LIST...

Runs load against a running cluster of run.sh, in its private network namespace, and checks the record.
Each FAULT_LIST (comma-separated names of the apply_* functions) runs in its own thread, so faults overlap.
"""
import collections, glob, json, os, random, shutil, signal, subprocess, sys, threading, time
import disks

binary, checker, cluster, output_directory = map(os.path.abspath, sys.argv[1:5])
seed, duration = int(sys.argv[5]), int(sys.argv[6])
random.seed(seed)
os.makedirs(output_directory)
prefix = os.path.basename(output_directory)
block = json.load(open(f"{cluster}/dev.json"))["address_block"]
addresses = [[a.split(":")[0] for a in g["addresses"]] for g in json.load(open(f"{cluster}/cluster.json"))["groups"]]
subnets = [a[0].rsplit(".", 1)[0] for a in addresses]
site_count = len(addresses)
started_at = time.time()
fault_log = open(f"{output_directory}/faults.log", "w", buffering=1)
disk_lock = threading.Lock()
fault_counts = collections.Counter()
processes = {}


def log_event(*words):
    print(f"{time.time():.1f} {time.time() - started_at:6.1f}", *words, file=fault_log)


def run_command(*arguments, timeout=400):
    log_event(*arguments)
    result = subprocess.run([binary, *arguments, "--dir", cluster], capture_output=True, text=True, timeout=timeout)
    if result.returncode or arguments[0] != "dev":
        log_event("  exit", result.returncode, arguments, (result.stdout + result.stderr)[-400:].replace("\n", " | "))
    return result


def write_config(name, site, certificate="client"):
    text = open(f"{cluster}/config/client-{site}.toml").read().replace("keys/client.", f"keys/{certificate}.")
    path = f"{cluster}/history/{name}.toml"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    open(path, "w").write("delete_retention_seconds = 6\n" + text)
    return path


def start_load(name, *arguments):
    processes[name] = subprocess.Popen(
        [checker, "load", "-name", name, "-output", f"{output_directory}/{name}.jsonl", "-prefix", prefix, "-dir", cluster,
         "-binary", binary, "-duration", f"{duration}s", *arguments], env={**os.environ, "GOMAXPROCS": "2"})
    return processes[name]


def sleep_between(low, high):
    time.sleep(max(0, min(random.uniform(low, high), started_at + duration - time.time())))


def select_nodes(count):
    site = random.randrange(site_count)
    return [f"node:{site}/0/{member}" for member in random.sample(range(10), count)]


def select_targets():
    return random.choice([select_nodes(1), select_nodes(3), select_nodes(random.randint(2, 6)), [f"site:{random.randrange(site_count)}"]])


def drop_packets(site, rules, low=4, high=25):
    table = f"history{threading.get_ident()}"
    command = ["nft"]
    log_event("drop in site", site, rules)
    subprocess.run(command + ["-f", "-"], check=True, text=True, input=f"table ip {table} {{\nchain input {{\n"
                   "type filter hook input priority 0;\n" + "".join(f"ip daddr {subnets[site]}.0/24 {rule} drop\n" for rule in rules) + "}\n}\n")
    sleep_between(low, high)
    subprocess.run(command + ["delete", "table", "ip", table], capture_output=True)  # `dev heal` may have deleted the table.
    log_event("end of drop in site", site)


def apply_kill(targets=None):
    targets = targets or select_targets()
    for target in targets:
        run_command("dev", "kill", target)
    sleep_between(0, 15)
    with disk_lock:
        for target in targets:
            run_command("dev", "restart", target)


def apply_restart():
    with disk_lock:
        for target in select_targets():
            run_command("dev", "restart", target)


def apply_pause(targets=None):
    targets = targets or select_targets()
    for target in targets:
        run_command("dev", "pause", target)
    sleep_between(*random.choice([(1, 4), (3, 8), (3, 8), (8, 20), (20, 40), (60, 75)]))
    for target in targets:
        run_command("dev", "resume", target)


def apply_gatewaypause():
    apply_pause([f"gateway:{random.randrange(site_count)}"])


def apply_gatewaykill():
    apply_kill([f"gateway:{site}" for site in random.sample(range(site_count), random.choice([1, 1, 2, site_count]))])


def apply_clientpause():
    name = random.choice(["library0", "library2", "library3", "writer", "reader", "short"])
    log_event("pause", name)
    processes[name].send_signal(signal.SIGSTOP)
    sleep_between(*random.choice([(1, 4), (3, 4.8), (3, 4.8), (8, 20), (60, 70)]))
    processes[name].send_signal(signal.SIGCONT)
    log_event("resume", name)


def apply_partition():
    for target in select_targets():
        run_command("dev", "partition", target)
    sleep_between(2, 25)
    run_command("dev", "heal")


def apply_onesite(count=1):
    """Holds one steady outage, for which docs/reference/guarantees.md promises availability."""
    fault, recovery = [("kill", "restart"), ("pause", "resume"), ("partition", None)][sum(fault_counts.values()) % 3]
    targets = [f"site:{site}" for site in random.sample([0, 2, 3], count)]
    for target in targets:
        run_command("dev", fault, target)
    sleep_between(20, 22)
    for target in targets:
        run_command("dev", *([recovery, target] if recovery else ["heal"]))
    sleep_between(4, 5)


def apply_twosites():
    apply_onesite(2)


def apply_split():
    site = random.randrange(site_count)
    members, size = random.sample(addresses[site], 10), random.choice([5, 6, 7, 9])
    first, second = ("{" + ",".join(side) + "}" for side in (members[:size], members[size:]))
    drop_packets(site, random.sample([f"ip saddr {first} ip daddr {second}", f"ip saddr {second} ip daddr {first}"], random.randint(1, 2)))


def apply_oneway():
    site, *others = random.sample(range(site_count), random.randint(2, site_count))
    drop_packets(site, [f"ip saddr {subnets[other]}.0/24" for other in others])


def apply_slow():
    target = select_targets()[0]
    run_command("dev", "slow", target, *random.choice([["--pause", "300ms"], ["--iops", "20"], ["--cpu", "10"]]))
    sleep_between(5, 20)
    run_command("dev", "slow", target, "--end")


def apply_wipe(targets=None):
    with disk_lock:
        targets = targets or select_nodes(1)
        for target in targets:
            run_command("dev", "kill", "--wipe", target)
        sleep_between(0, 6)
        for target in targets:
            run_command("dev", "restart", target)
    sleep_between(10, 20)


def apply_sitewipe():
    """Always selects the same site, so that the run stays within the rollback bound."""
    apply_wipe([f"node:{seed % site_count}/0/{member}" for member in random.sample(range(10), random.choice([4, 6, 10]))])
    run_command("rebuild", "--stall-timeout", "20s")


def apply_rollback(targets=None):
    targets = targets or select_nodes(1)
    names = [target.replace(":", "-").replace("/", "-") for target in targets]
    for is_restore in (False, True):
        with disk_lock:
            for target in targets:
                run_command("dev", "kill", target)
            for name in names:
                data, copy = f"{cluster}/data/{name}", f"{output_directory}/{name}"
                if is_restore:
                    restore_snapshot(name, copy)
                else:
                    shutil.copytree(data, copy)
            for target in targets:
                run_command("dev", "restart", target)
        log_event("restored" if is_restore else "copied", names)
        sleep_between(8, 25)


def apply_siterollback():
    apply_rollback([f"node:{seed % site_count}/0/{member}" for member in random.sample(range(10), random.choice([3, 5, 10]))])
    run_command("rebuild", "--stall-timeout", "20s")


def apply_clusterkill():
    sleep_between(20, 50)
    with disk_lock:
        for site in range(site_count):
            run_command("dev", "pause", f"site:{site}")
        for site in range(site_count):
            run_command("dev", "kill", f"site:{site}")
        run_command("dev", "up", "--timeout", "60s")


def apply_rebalance():
    run_command("dev", "add-group", "--site", str(random.randrange(site_count)))
    run_command("rebalance", "--stall-timeout", "60s")
    group = len(glob.glob(f"{cluster}/config/node-*-0.toml")) - 1
    run_command("rebalance", "--drain-group", str(group), "--stall-timeout", "60s")


def apply_grow():
    run_command("dev", "add-group", "--site", str(random.randrange(site_count)))
    run_command("rebalance", "--stall-timeout", "60s", "--batch-ranges", "32")
    sleep_between(20, 30)


def apply_interruptedmove():
    """Kills `rebalance` at a random time, and resumes it."""
    run_command("dev", "add-group", "--site", str(random.randrange(site_count)))
    group = len(glob.glob(f"{cluster}/config/node-*-0.toml")) - 1
    for extra in ([], ["--drain-group", str(group)]):
        for attempt in range(3):
            process = subprocess.Popen([binary, "rebalance", "--dir", cluster, "--batch-ranges", "64", *extra], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(random.uniform(1, 6))
            process.send_signal(signal.SIGSTOP); sleep_between(0, 6); process.send_signal(signal.SIGCONT)
            time.sleep(random.uniform(0, 2)); process.kill(); process.wait()
        run_command("rebalance", "--stall-timeout", "60s", *extra)


def apply_lostgroup():
    site = random.randrange(site_count)
    run_command("dev", "add-group", "--site", str(site))
    group = len(glob.glob(f"{cluster}/config/node-*-0.toml")) - 1
    index = len(glob.glob(f"{cluster}/config/node-{site}-*-0.toml")) - 1
    run_command("rebalance", "--stall-timeout", "60s")
    for member in range(10):
        run_command("dev", "kill", f"node:{site}/{index}/{member}")
    sleep_between(5, 12)
    for attempt in range(3):
        if not run_command("rebalance", "--lost-group", str(group), "--stall-timeout", "60s").returncode:
            break


def apply_replace():
    with disk_lock:
        for target in select_nodes(random.choice([1, 1, 2])):
            run_command("dev", "replace", target)
        run_command("status", "--wait-healthy", "8s")


def apply_noworker():
    for site in range(site_count):
        run_command("dev", "kill", f"gateway:{site}")
    sleep_between(duration - 20, duration - 20)
    for site in range(site_count):
        run_command("dev", "restart", f"gateway:{site}")


def apply_lostsite():
    """Needs 6 sites. Loses site 5 during a move."""
    name = json.load(open(f"{cluster}/cluster.json"))["sites"][5]["name"]
    sleep_between(20, 30)
    run_command("dev", "add-group", "--site", str(random.randrange(site_count)))
    process = subprocess.Popen([binary, "rebalance", "--dir", cluster, "--batch-ranges", "64"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(random.uniform(4, 10))
    run_command("dev", "kill", "site:5")
    time.sleep(15)
    process.kill(); process.wait()
    for attempt in range(4):
        if not run_command("rebalance", "--lost-site", name, "--stall-timeout", "45s").returncode:
            break
        time.sleep(5)
    sleep_between(duration, duration)


def apply_moverollback():
    """Restores the first group of one site during a move, from a snapshot before it."""
    site = seed % site_count
    targets = [f"node:{site}/0/{member}" for member in range(10)]
    sleep_between(15, 20)
    for is_restore in (False, True):
        with disk_lock:
            for target in targets:
                run_command("dev", "kill", target)
            for target in targets:
                name = target.replace(":", "-").replace("/", "-")
                data, copy = f"{cluster}/data/{name}", f"{output_directory}/{name}"
                if is_restore:
                    shutil.rmtree(data); shutil.move(copy, data)
                else:
                    shutil.copytree(data, copy)
            for target in targets:
                run_command("dev", "restart", target)
        if not is_restore:
            run_command("dev", "add-group", "--site", str(random.randrange(site_count)))
            process = subprocess.Popen([binary, "rebalance", "--dir", cluster, "--batch-ranges", "32", "--stall-timeout", "90s"], stdout=open(f"{output_directory}/rebalance.log", "a"), stderr=subprocess.STDOUT)
            time.sleep(random.uniform(8, 14))
    log_event("restored", site)
    time.sleep(10)
    run_command("rebuild", "--stall-timeout", "30s")
    log_event("rebalance exit", process.wait())
    run_command("rebuild", "--stall-timeout", "30s")


def apply_refresh():
    run_command("refresh", "--max-age", "1s")


def apply_overload():
    name = f"burst{len(processes)}"
    log_event(name)
    mode = random.choice([["-config", write_config(name, 1)], ["-mode", "http", "-gateway", f"https://{random.choice(subnets)}.1:18200"]])
    start_load(name, *mode, "-workers", "400", "-interval", "500ms", "-duration", "1s").wait()
    sleep_between(15, 30)


ROLLBACK_SITES = [seed % site_count, (seed + 1) % site_count]


def get_data_directory(target):
    return f"{cluster}/data/" + target.replace(":", "-").replace("/", "-")


def list_site_nodes(site):
    return [f"node:{site}/0/{member}" for member in range(10)]


def copy_snapshot(target):
    """Copies the files of a running node, like a backup tool."""
    copy = f"{output_directory}/snapshot-{random.getrandbits(40)}"
    subprocess.run(["cp", "-a", get_data_directory(target), copy], capture_output=True)
    return copy


def restore_snapshot(target, copy):
    data = get_data_directory(target)
    subprocess.run(["find", data, "-mindepth", "1", "-delete"])
    subprocess.run(["cp", "-a", copy + "/.", data])
    subprocess.run(["find", data, "-exec", "sync", "{}", "+"])
    shutil.rmtree(copy)


def apply_tworollback():
    """Restores two fixed sites from live copies that differ in age."""
    snapshots = {}
    for site in ROLLBACK_SITES:
        for target in random.sample(list_site_nodes(site), random.choice([4, 7, 10, 10, 10])):
            snapshots[target] = copy_snapshot(target)
            time.sleep(random.choice([0, 0, 0.5]))
    log_event("copied", len(snapshots))
    sleep_between(3, 20)
    with disk_lock:
        for site in ROLLBACK_SITES:
            run_command("dev", "kill", f"site:{site}")
        for target, copy in snapshots.items():
            restore_snapshot(target, copy)
        log_event("restored", sorted(snapshots))
        for site in ROLLBACK_SITES:
            run_command("dev", "restart", f"site:{site}")
    sleep_between(5, 15)
    if random.random() < 0.6:
        run_command("rebuild", "--stall-timeout", "10s", "--allow-unverified")


def damage_files(target, is_running):
    data = get_data_directory(target)
    names = [name for name in glob.glob(data + "/*") if os.path.isfile(name) and os.path.getsize(name) and not name.endswith("filler")]
    for name in random.sample(names, min(len(names), random.randint(1, 3))):
        try:
            size = os.path.getsize(name)
            kind = "flip" if is_running else random.choice(["flip", "flip", "zero", "truncate", "delete"])
            log_event("damage", kind, target, os.path.basename(name)[:20], os.path.splitext(name)[1], size)
            if kind == "delete":
                os.remove(name)
                continue
            with open(name, "r+b") as file:
                if kind == "truncate":
                    file.truncate(random.choice([0, random.randrange(size)]))
                    continue
                for _ in range(random.choice([1, 3, 20])):
                    offset = random.randrange(size)
                    file.seek(offset)
                    byte = file.read(1)
                    file.seek(offset if kind == "flip" else offset // 512 * 512)
                    file.write(bytes([byte[0] ^ 1 << random.randrange(8)]) if kind == "flip" else bytes(min(512, size - offset // 512 * 512)))
        except (OSError, IndexError, ValueError) as error:
            log_event("no damage", error)


def select_damage_targets():
    """Only members 0 to 2 are damaged, so that no stripe exceeds local repair."""
    site = random.randrange(site_count)
    return [f"node:{site}/0/{member}" for member in random.sample(range(3), random.randint(1, 3))]


def apply_damage():
    targets = select_damage_targets()
    with disk_lock:
        for target in targets:
            run_command("dev", "kill", target)
            damage_files(target, False)
        for target in targets:
            run_command("dev", "restart", target)


def apply_rot():
    for target in select_damage_targets():
        damage_files(target, True)


def apply_sitedamage():
    site = random.choice(ROLLBACK_SITES)
    with disk_lock:
        run_command("dev", "kill", f"site:{site}")
        for target in list_site_nodes(site):
            damage_files(target, False)
        run_command("dev", "restart", f"site:{site}")
    sleep_between(10, 20)


def apply_full():
    site = random.randrange(site_count)
    targets = random.sample(list_site_nodes(site), random.choice([1, 2, 3, 3, 5, 10]))
    log_event("fill", targets)
    for target in targets:
        for slack in (0, 64 << 10, 1 << 20, 8 << 20):
            if not subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(get_data_directory(target)).used + slack}", get_data_directory(target)], capture_output=True).returncode:
                break
    sleep_between(5, 25)
    for target in targets:
        subprocess.run(["mount", "-o", "remount,size=2g", get_data_directory(target)], check=True)
    log_event("freed", targets)


def apply_flap():
    target = select_targets()[0]
    for _ in range(random.randint(4, 12)):
        run_command("dev", "pause", target)
        sleep_between(0.2, 1.5)
        run_command("dev", "resume", target)
        sleep_between(0.1, 1)


def apply_multirestart():
    with disk_lock:
        sites = random.sample(range(site_count), random.randint(2, 4))
        for site in sites:
            run_command("dev", "kill", f"site:{site}")
            sleep_between(0, 1)
        for site in random.sample(sites, len(sites)):
            run_command("dev", "restart", f"site:{site}")
            sleep_between(0, 1.5)
    sleep_between(8, 20)


def apply_siteoutage():
    target = f"site:{random.randrange(site_count)}"
    random.choice([apply_kill, apply_kill, lambda targets: (run_command("dev", "pause", target), sleep_between(2, 15), run_command("dev", "resume", target))])([target])


def apply_slowsite():
    target = f"site:{random.randrange(site_count)}"
    run_command("dev", "slow", target, *random.choice([["--pause", "400ms"], ["--iops", "15"]]))
    sleep_between(5, 15)
    run_command("dev", "slow", target, "--end")


def cut_power(targets):
    names, targets = [], sorted(set(targets))
    for target in targets:
        kind, index = target.split(":")
        names += [os.path.basename(path)[:-5] for pattern in (f"node-{index}-*", f"gateway-{index}", f"map-{index}") for path in glob.glob(f"{cluster}/config/{pattern}.toml")] \
            if kind == "site" else [os.path.basename(get_data_directory(target))]
    with disk_lock:
        for remaining_count in reversed(range(random.choice([1, 1, 2, 3]))):
            log_event("power loss", targets)
            disks.cut_power(cluster, names)
            for target in random.sample(targets, len(targets)):
                run_command("dev", "restart", target)
            if remaining_count:
                sleep_between(0, 2)


def apply_powernodes():
    cut_power([target for _ in range(random.randint(1, 3)) for target in select_nodes(random.randint(1, 5))])


def apply_powersites():
    cut_power([f"site:{site}" for site in random.sample(range(site_count), random.randint(1, 3))])
    sleep_between(2, 8)


def apply_powercluster():
    sleep_between(4, 10)
    cut_power([f"site:{site}" for site in range(site_count)])
    sleep_between(4, 8)


def apply_loss():
    drop_packets(random.randrange(site_count), [f"numgen random mod 100 < {random.choice([5, 20])}"], 4, 12)


DISK_FAULTS = ["sync 5 0.05 0", "sync 5 1 0", "write 5 0.05 0", "write,allocate,create 28 1 0", "write,allocate,create 28 0.3 0", "sync 28 0.2 0",
               "read 5 0.1 0", "read,list 5 1 0", "write,allocate,create,unlink,rename,truncate 30 1 0", "unlink,rename,truncate 5 0.7 0", "create 122 1 0",
               "sync 0 1 4000", "sync,write,read 0 0.1 1500", "sync,write,read,list,create,unlink,rename,truncate,allocate 5 0.02 0"]


def apply_diskfault(targets=None):
    """Needs DISK=fuse. Restarts only the nodes that have exited, as a supervisor does."""
    targets, fault = targets or select_nodes(random.choice([1, 2, 3, 5, 10])), random.choice(os.environ.get("DISK_FAULTS", ";".join(DISK_FAULTS)).split(";"))
    fault_files = [disks.get_image_path(get_data_directory(target)) + ".fault" for target in targets]
    log_event("disk fault", fault, targets)
    for fault_file in fault_files:
        open(fault_file, "w").write(fault)
    sleep_between(2, 10)
    for fault_file in fault_files:
        open(fault_file, "w").close()
    log_event("end of disk fault")
    time.sleep(1.5)
    restart_exited_nodes()


def restart_exited_nodes():
    with disk_lock:
        for target in list_all_nodes():
            if not disks.get_process_id(cluster, os.path.basename(get_data_directory(target))):
                run_command("dev", "restart", target)


def list_all_nodes():
    return [target for site in range(site_count) for target in list_site_nodes(site)]


def apply_clusterdiskfault():
    apply_diskfault(list_all_nodes())


def run_faults(names):
    while sleep_between(1, 6) or time.time() < started_at + duration - 5:
        name = random.choice(names)
        fault_counts[name] += 1
        globals()["apply_" + name]()


for site in range(site_count):
    path = f"{cluster}/config/gateway-{site}.toml"
    text = open(path).read()
    if "delete_retention" not in text:
        open(path, "w").write(text.replace("[client]\n", "[client]\ndelete_retention_seconds = 6\n"))
        run_command("dev", "restart", f"gateway:{site}")
for name, right in (("reader", "read"), ("writer", "write")):
    if not os.path.exists(f"{cluster}/keys/{name}.pem"):
        run_command("certificate", "issue", name, "--allow", f"{right}:*", "--output-directory", f"{cluster}/keys")
started_at = time.time()
for site in range(site_count):
    start_load(f"http{site}", "-mode", "http", "-gateway", f"https://{subnets[site]}.1:18200", "-workers", "4" if site_count < 6 else "3", "-interval", "120ms")
for site in (0, 2, 3):
    start_load(f"library{site}", "-config", write_config(f"library{site}", site), "-workers", "3", "-short-timeouts", os.environ.get("SHORT_TIMEOUTS", "0.2") if site == 2 else "0")
start_load("reader", "-config", write_config("reader", 1, "reader"), "-rights", "read", "-workers", "3", "-interval", "50ms")
start_load("writer", "-config", write_config("writer", 3, "writer"), "-rights", "write", "-workers", "2")
start_load("short", "-mode", "short", "-config", write_config("short", 3), "-workers", "1", "-interval", "300ms")
start_load("cli", "-mode", "cli", "-config", write_config("cli", 1), "-workers", "1", "-interval", "300ms")
threads = [threading.Thread(target=run_faults, args=(names.split(","),)) for names in sys.argv[7:]]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
for name, process in processes.items():
    if process.wait():
        print("load process failed:", name, process.returncode)
print("faults:", dict(fault_counts))
if os.environ.get("RESTART_DAMAGED"):
    for site in range(site_count):
        for member in range(10 if site in ROLLBACK_SITES and "sitedamage" in fault_counts else 3):
            run_command("dev", "restart", f"node:{site}/0/{member}")
if fault_counts.keys() & {"tworollback", "sitedamage", "siterollback", "sitewipe"}:
    time.sleep(5)
    result = run_command("rebuild", "--stall-timeout", "20s", "--allow-unverified")
    print("final rebuild", result.returncode, (result.stdout + result.stderr)[-500:])
faults_ended_at = time.time()
status = run_command("status", "--wait-healthy", "45s")
print("status exit", status.returncode, f"after {time.time() - faults_ended_at:.0f} s", status.stdout + status.stderr if status.returncode else "", flush=True)
records = [json.loads(line) for name in glob.glob(f"{output_directory}/*.jsonl") for line in open(name)]
open(f"{output_directory}/paths", "w").write("\n".join({r["Path"] for r in records if r["Kind"] != "list"}))
start_load("final", "-config", f"{cluster}/client.toml", "-paths", f"{output_directory}/paths", "-workers", "8").wait()
print("final reads:", collections.Counter((r["Result"], r.get("State")) for r in map(json.loads, open(f"{output_directory}/final.jsonl")) if r["Return"]))
timeline = collections.defaultdict(lambda: [0, 0])
for record in records:
    if record["Return"] and record.get("Error") != "short timeout" and not record.get("Error", "").startswith("transport"):
        timeline[int(record["Call"] / 1e6 - started_at) // 10 * 10][record["Result"] in ("unavailable", "indeterminate")] += 1
print("second:answered/failed", *(f"{second}:{a}/{b}" for second, (a, b) in sorted(timeline.items())), flush=True)
subprocess.run(["grep", "-lE", "^(panic|fatal error)", *glob.glob(f"{cluster}/logs/*.log")])
sys.exit(subprocess.run([checker, "check", *glob.glob(f"{output_directory}/*.jsonl")]).returncode)
