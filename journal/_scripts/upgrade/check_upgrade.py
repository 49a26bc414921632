#!/usr/bin/env python3
"""Deploys an earlier release on loopback addresses, upgrades it by CHANGELOG.md, and checks the result.

Usage: check_upgrade.py 1dced01|669c360|4434d3a|9494dd22 OLD_RELEASE NEW_RELEASE WORK_DIRECTORY

OLD_RELEASE and NEW_RELEASE are unpacked archives of scripts/build-release. Each host is a DESTDIR of install-host,
and the script starts its units in place of systemd. The exit code is 0 if every check passes.
One node is dead throughout the upgrade, and the gateways are killed during puts. CONTROL=1 omits both faults.
"""
import base64
import concurrent.futures
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time

RELEASES = ["1dced01", "669c360", "4434d3a", "9494dd22"]
REGIONS = ["west", "west", "central", "east", "east"]
GATEWAY_SITES, MAP_SITES, COLLECTOR_SITES = [0, 2], [0, 2, 3], [0, 2]
GATEWAY_HOST, COLLECTOR_HOST, MONITOR_HOST = 20, 21, 22
NODE_PORT, MAP_PORT, COLLECTOR_PORT, GATEWAY_PORT, MONITOR_PORT = 28201, 28210, 28230, 28200, 28202
WAIT_SECONDS = 600
DEAD_SITE, DEAD_MEMBER = 3, 5
INTERRUPTED_PATH_COUNT = 32

release_name = sys.argv[1]
old_release, new_release, work_directory = (pathlib.Path(argument).resolve() for argument in sys.argv[2:5])
has_collectors = has_soft_delete = release_name != "1dced01"
has_history, has_faults = release_name == "9494dd22", not os.environ.get("CONTROL")
state_directory, cluster_directory = work_directory / "state", work_directory / "cluster"
started_at, generator = time.monotonic(), random.Random(1)
current_release, processes = old_release, {}
# expected_secrets maps a path to its version and value. The value of a deleted secret is None.
expected_secrets, deleted_values, tokens = {}, {}, {}


def log_step(text):
    print(f"[{time.monotonic() - started_at:4.0f} s] {text}", flush=True)


def format_current_time():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def get_host(site, index):
    return f"127.0.{100 + 10 * RELEASES.index(release_name) + site}.{index + 1}"


def run_command(*arguments, input_bytes=b"", exit_codes=(0,), is_quiet=False):
    arguments = [str(argument) for argument in arguments]
    result = subprocess.run([current_release / "sharevault", *arguments], input=input_bytes, capture_output=True,
                            timeout=WAIT_SECONDS + 60, env=os.environ | {"SHAREVAULT_DIR": str(cluster_directory)})
    if not is_quiet:
        log_step(f"sharevault {' '.join(arguments)}: exit code {result.returncode}")
    with open("commands.log", "ab") as log:
        log.write(f"$ {' '.join(arguments)}\n".encode() + result.stdout[:8000] + result.stderr[-8000:] + b"\n")
    assert result.returncode in exit_codes, (arguments, result.stdout[-3000:].decode(), result.stderr[-3000:].decode())
    return result.stdout


def wait_until(description, is_done):
    deadline = time.monotonic() + WAIT_SECONDS
    while not is_done():
        assert time.monotonic() < deadline, f"timeout of {WAIT_SECONDS} s while waiting until {description}"
        time.sleep(3)
    log_step(description)


def write_inventory():
    lines = ["format_version = 1", f'state_directory = "{state_directory}"']
    for site, region in enumerate(REGIONS):
        lines += ["[[site]]", f'name = "site-{site}"', f'region = "{region}"']
        if site in GATEWAY_SITES:
            lines.append(f'gateways = ["{get_host(site, GATEWAY_HOST)}:{GATEWAY_PORT}"]')
        if site in MAP_SITES:
            lines.append(f'map_server = "{get_host(site, 0)}:{MAP_PORT}"')
        if site in COLLECTOR_SITES and has_collectors:
            lines.append(f'collector = "{get_host(site, COLLECTOR_HOST)}:{COLLECTOR_PORT}"')
        if site == 0:
            lines.append(f'monitor = "{get_host(site, MONITOR_HOST)}:{MONITOR_PORT}"')
        members = (f'{{ rack = "r{member}", address = "{get_host(site, member)}:{NODE_PORT}" }}'
                   for member in range(10))
        lines += ["[[site.group]]", f"members = [{', '.join(members)}]"]
    pathlib.Path("inventory.toml").write_text("\n".join(lines) + "\n")


def get_configuration_directory(host):
    return work_directory / "hosts" / host / "etc/sharevault"


def start_units(host):
    directory = get_configuration_directory(host)
    for unit in (directory / "units").read_text().split():
        name = unit.removeprefix("sharevault-").removesuffix(".service").replace("@", "-")
        if name not in processes:
            role = name.split("-")[0]
            command = [directory.parents[1] / "usr/local/bin/sharevault", {"map": "map-service"}.get(role, role)]
            with open(f"logs/{name}.log", "ab") as log:
                process = subprocess.Popen([*command, "--config", directory / f"config/{name}.toml"],
                                           stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            processes[name] = host, process


def install_host(host, join_token=None):
    source = "--join" if join_token else cluster_directory / "bundles" / host
    subprocess.run([current_release / "install-host", source], input=join_token, check=True,
                   env=os.environ | {"DESTDIR": str(work_directory / "hosts" / host)})
    start_units(host)


def install_all_hosts(dead_host=None):
    for bundle in sorted((cluster_directory / "bundles").iterdir()):
        if bundle.name != dead_host:
            install_host(bundle.name)
    log_step(f"install-host has started {len(processes)} processes")


def stop_processes(prefix, signal_number=signal.SIGTERM):
    stopped = [processes.pop(name)[1] for name in list(processes) if name.startswith(prefix)]
    for process in stopped:
        process.send_signal(signal_number)
    for process in stopped:
        process.wait(90)


def wait_until_healthy():
    run_command("status", "--wait-healthy", f"{WAIT_SECONDS}s")


def wipe_node(site, member):
    name = f"node-{site}-0-{member}"
    stop_processes(name, signal.SIGKILL)
    shutil.rmtree(state_directory / name)
    shutil.rmtree(work_directory / "hosts" / get_host(site, member))
    return name


def replace_node(site, member):
    name = wipe_node(site, member)
    run_command("node", "replace", name, "--id", current_release.name, "--powered-off")
    if current_release == old_release and not has_collectors:
        run_command("audit", "declare", "--node", f"{site}/{member}", "--lost",
                    "--logs", cluster_directory, "--logs", state_directory)
    install_host(get_host(site, member))
    run_command("node", "wait", name)


def join_node(site, member):
    name, site_name = wipe_node(site, member), f"site-{site}"
    run_command("certificate", "issue", site_name, "--provisioner", site_name, "--output-directory", site_name)
    token = run_command("node", "replace", name, "--id", "join", "--powered-off",
                        "--config", f"{site_name}/{site_name}.toml")
    install_host(get_host(site, member), token)
    run_command("node", "wait", name)


connections = threading.local()


def send_request(method, path, token, body=None):
    """Returns the status and JSON body of a gateway's response. Each thread keeps one connection."""
    if not hasattr(connections, "connection"):
        context = ssl.create_default_context(cafile=cluster_directory / "ca.pem")
        host = get_host(random.choice(GATEWAY_SITES), GATEWAY_HOST)
        connections.connection = http.client.HTTPSConnection(host, GATEWAY_PORT, context=context, timeout=60)
    connections.connection.request(method, "/v1/" + path, body and json.dumps(body), {"X-Vault-Token": token})
    response = connections.connection.getresponse()
    return response.status, json.loads(response.read() or "{}")


def run_requests(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        return list(pool.map(function, arguments))


def call_gateway(*arguments):
    return run_requests(lambda _: send_request(*arguments), [None])[0]


def get_value(body):
    return base64.b64decode(body["data"]["data"]["value_base64"])


def put_secrets(sizes):
    """Writes a random value of the given size to each path of sizes, by check-and-set."""
    def put_secret(item):
        path, value = item
        version = expected_secrets.get(path, (0, None))[0]
        body = {"data": {"value_base64": base64.b64encode(value).decode()}, "options": {"cas": version}}
        status, response = send_request("POST", "secret/data/" + path, tokens["all"], body)
        assert status == 200 and response["data"]["version"] == version + 1, (path, status, response)
        expected_secrets[path] = version + 1, value
    run_requests(put_secret, [(path, generator.randbytes(size)) for path, size in sizes.items()])
    log_step(f"{len(sizes)} puts succeeded")


def interrupt_puts():
    """Kills the gateways during puts. Returns the version and value of the put in flight for each path."""
    def put_until_failure(path):
        while True:
            version, value = expected_secrets[path][0], os.urandom(500)
            body = {"data": {"value_base64": base64.b64encode(value).decode()}, "options": {"cas": version}}
            try:
                status, _ = send_request("POST", "secret/data/" + path, tokens["all"], body)
            except (OSError, http.client.HTTPException):
                return version + 1, value
            if status == 200:
                expected_secrets[path] = version + 1, value
            elif status != 503:
                return version + 1, value
    paths = [f"small/{500 + index}" for index in range(INTERRUPTED_PATH_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(len(paths)) as pool:
        results = pool.map(put_until_failure, paths)
        time.sleep(5)
        stop_processes("gateway", signal.SIGKILL)
        return dict(zip(paths, results))


def check_interrupted_puts(interrupted_puts):
    """Requires the last acknowledged put or the interrupted one. Later checks require the same result."""
    applied_count = 0
    for path, interrupted_put in interrupted_puts.items():
        status, body = call_gateway("GET", "secret/data/" + path, tokens["all"])
        assert status == 200, (path, status, body)
        actual = body["data"]["metadata"]["version"], get_value(body)
        assert actual in (expected_secrets[path], interrupted_put), path
        applied_count += actual == interrupted_put
        expected_secrets[path] = actual
    log_step(f"{applied_count} of {len(interrupted_puts)} interrupted puts have taken effect")


def check_secrets():
    def check_secret(path):
        version, value = expected_secrets[path]
        status, body = send_request("GET", "secret/data/" + path, tokens["all"])
        assert status == (200 if value else 404), (path, status, body)
        assert not value or (body["data"]["metadata"]["version"], get_value(body)) == (version, value), path
    run_requests(check_secret, list(expected_secrets))
    live_paths = sorted(get_live_values())
    assert run_command("list", "--recursive", is_quiet=True).decode().split() == live_paths
    log_step(f"{len(live_paths)} secrets have their value and version, and {len(expected_secrets) - len(live_paths)} "
             "deleted ones answer 404")


def get_live_values():
    return {path: value for path, (_, value) in expected_secrets.items() if value}


def check_tokens():
    for name, path, expected_status in [("all", "large/0", 200), ("small", "small/0", 200), ("small", "large/0", 403),
                                        ("revoked", "small/0", 403)]:
        status, body = call_gateway("GET", "secret/data/" + path, tokens[name])
        assert status == expected_status, (name, path, status, body)
    log_step("the tokens have their rights, and the revoked one is refused")


def check_audit():
    """Waits until each collector has proved past the present."""
    until = format_current_time()
    for name, (host, _) in processes.items():
        if name.startswith("collector"):
            directory = get_configuration_directory(host)
            arguments = ["audit", "--dir", state_directory / name, "--map", directory / "cluster.json",
                         "--authority", directory / "ca.pem", "--until", until]
            wait_until(f"{name} has proved until {until}", lambda: any(
                line.startswith(b"PROVED")
                for line in run_command(*arguments, exit_codes=(0, 1), is_quiet=True).splitlines()))


def create_old_cluster():
    write_inventory()
    run_command("init", "inventory.toml", "--dir", cluster_directory)
    install_all_hosts()
    run_command("bootstrap")
    wait_until_healthy()
    for name, grant in {"all": "read+write+delete:*", "small": "read:small", "revoked": "read:*"}.items():
        created = json.loads(run_command("token", "create", name, "--allow", grant, "--json"))
        tokens[name] = created["token"]
    run_command("token", "revoke", created["accessor"])
    run_command("certificate", "issue", "application", "--allow", "read+write:small",
                "--output-directory", "application")
    wait_until("the gateways accept the token", lambda: all(
        call_gateway("GET", "secret/data/absent", tokens["all"])[0] == 404 for _ in range(10)))
    put_secrets({f"small/{index}": 1 + index % 300 for index in range(900)}
                | {f"medium/{index}": generator.randrange(300, 30_000) for index in range(60)}
                | {f"large/{index}": 65_536 for index in range(40)})
    replace_node(2, 7)
    wait_until_healthy()
    put_secrets({f"small/{index}": 32 for index in range(100)} | {"large/1": 1, "large/2": 65_536, "small/100": 65_536})
    for path in [f"small/{index}" for index in range(200, 230)] + ["large/3"]:
        run_command("delete", path, is_quiet=True)
        version, deleted_values[path] = expected_secrets[path]
        expected_secrets[path] = version, None
    if has_soft_delete:
        for index in range(220, 230):
            run_command("destroy", f"small/{index}", is_quiet=True)
    run_command("put", "small/application", "--config", "application/application.toml", input_bytes=b"\xff\x00")
    expected_secrets["small/application"] = 1, b"\xff\x00"
    check_secrets()
    check_tokens()
    check_audit()


def revoke_replaced_keys():
    """Follows step 13 of release 9494dd22."""
    old_keys = pathlib.Path("cluster-copy/keys")
    for key in sorted([*old_keys.glob("gateway-?.key"), *old_keys.glob("monitor-?.key")]):
        if key.read_bytes() != (cluster_directory / "keys" / key.name).read_bytes():
            run_command("certificate", "revoke", key.with_suffix(".pem"))
    run_command("certificate", "revoke", old_keys / "client.pem")


def upgrade_cluster():
    """Follows the section "Upgrade" of CHANGELOG.md, and those of the releases in between."""
    global current_release
    wait_until_healthy()
    pathlib.Path("backup.pub").write_bytes(run_command("backup-key", "backup.key"))
    run_command("export", "backup.age", "--recipients-file", "backup.pub")
    shutil.copytree(cluster_directory, "cluster-copy")
    check_audit()
    current_release = new_release
    run_command("init", "inventory.toml", "--check")
    interrupted_puts, dead_host = {}, None
    if has_faults:
        stop_processes(f"node-{DEAD_SITE}-0-{DEAD_MEMBER}", signal.SIGKILL)
        interrupted_puts, dead_host = interrupt_puts(), get_host(DEAD_SITE, DEAD_MEMBER)
    stop_processes("gateway")
    stop_processes("")
    for pattern in [] if has_history else ["gateway-?.pem", "monitor-?.pem"]:
        for certificate in (cluster_directory / "keys").glob(pattern):
            certificate.unlink()
    run_command("init", "inventory.toml", "--dir", cluster_directory)
    install_all_hosts(dead_host)
    if not has_collectors:
        client_lines = (cluster_directory / "client.toml").read_text().splitlines(keepends=True)
        application = pathlib.Path("application/application.toml")
        application.write_text("".join(line for line in client_lines if line.startswith("collector_addresses"))
                               + application.read_text())
        for configuration in [cluster_directory / "operator.toml", cluster_directory / "client.toml", application]:
            run_command("log", "ship", "--config", configuration)
    wait_until_healthy()
    check_audit()
    if release_name in ("1dced01", "669c360"):
        run_command("keys", "sign")
    if not has_history:
        run_command("certificate", "issue", "client", "--allow", "read+write+delete+history:*", "--force",
                    "--dir", cluster_directory, "--output-directory", cluster_directory)
        revoke_replaced_keys()
    if has_faults:
        check_interrupted_puts(interrupted_puts)
        check_secrets()
        replace_node(DEAD_SITE, DEAD_MEMBER)


def check_new_features():
    run_command("settings", "set", "--mount", "--max-versions", 3)
    token = run_command("token", "create", "history", "--allow", "read+history:*").decode().strip()
    replaced = {path: expected_secrets[path] for path in ["small/1", "large/4", "medium/0"]}
    wait_until("the gateways have the mount's settings", lambda: all(
        call_gateway("GET", "secret/config", tokens["all"])[1]["data"]["max_versions"] == 3 for _ in range(10)))
    before_puts = format_current_time()
    put_secrets(dict.fromkeys(replaced, 100))
    for path, (version, value) in replaced.items():
        status, body = call_gateway("GET", f"secret/data/{path}?version={version}", token)
        assert status == 200 and get_value(body) == value, (path, status)
    run_command("rollback", "--prefix", "small/1", "--to-time", before_puts)
    expected_secrets["small/1"] = expected_secrets["small/1"][0] + 1, replaced["small/1"][1]
    role_id = run_command("role", "set", "service", "--method", "approle", "--allow", "read:small").decode().strip()
    secret_id = run_command("role", "secret-id", "create", "service").decode().strip()
    status, body = call_gateway("POST", "auth/approle/login", "", {"role_id": role_id, "secret_id": secret_id})
    assert status == 200 and call_gateway("GET", "secret/data/small/0", body["auth"]["client_token"])[0] == 200
    log_step("versions of the earlier release are retained, and a service logs in")


def check_refused_downgrade(name, host):
    configuration = get_configuration_directory(host) / f"config/{name}.toml"
    result = subprocess.run([old_release / "sharevault", "node", "--config", configuration],
                            capture_output=True, text=True, timeout=60)
    assert result.returncode == 1, result
    log_step(f"the earlier release refuses to start: {result.stderr.splitlines()[-1]}")


def check_upgraded_cluster():
    check_secrets()
    check_tokens()
    assert run_command("get", "small/application", "--config", "application/application.toml") == b"\xff\x00"
    if has_soft_delete:
        for path in ["small/200", "large/3"]:
            run_command("undelete", path)
            expected_secrets[path] = expected_secrets[path][0], deleted_values[path]
    put_secrets({f"small/{index}": 40 for index in range(300, 350)}
                | {f"new/{index}": 65_536 >> index for index in range(17)})
    check_new_features()
    replace_node(0, 3)
    join_node(1, 3)
    wait_until_healthy()
    log_step(next(line for line in run_command("status").decode().splitlines() if "items rebuilt" in line))
    check_secrets()
    check_audit()
    # With these nodes down, reads of their groups need the rebuilt items.
    stopped_hosts = [host for name, (host, _) in processes.items() if name.startswith(("node-3-", "node-4-"))]
    stop_processes(("node-3-", "node-4-"))
    check_secrets()
    check_refused_downgrade("node-3-0-0", get_host(3, 0))
    for host in stopped_hosts:
        start_units(host)
    wait_until_healthy()
    run_command("refresh", "--max-age", 0)
    put_secrets({f"small/{index}": 50 for index in range(400, 450)})
    check_secrets()
    check_tokens()
    wait_until_healthy()
    check_audit()
    exited = [name for name, (_, process) in processes.items() if process.poll() is not None]
    assert not exited, exited


def check_local_cluster(expected_values, creating_release):
    """Restores the backup into a local cluster of creating_release, and reads it with the new release."""
    global current_release
    current_release, directory = creating_release, work_directory / f"local-{creating_release.name}"
    try:
        run_command("dev", "up", "--sites", 4, "--dir", directory)
        run_command("import", "backup.age", "--identity", "backup.key", "--concurrency", 16, "--dir", directory)
        if creating_release == old_release:
            run_command("dev", "down", "--dir", directory)
            current_release = new_release
            run_command("dev", "up", "--dir", directory)
        run_command("dev", "kill", "rack:0/3", "--wipe", "--dir", directory)
        run_command("status", "--wait-healthy", f"{WAIT_SECONDS}s", "--dir", directory)
        paths = run_command("list", "--recursive", "--dir", directory).decode().split()
        values = run_requests(lambda path: run_command("get", path, "--dir", directory, is_quiet=True), paths)
        assert dict(zip(paths, values)) == expected_values
        run_command("put", "new", "--dir", directory, input_bytes=b"value")
        run_command("audit", "--dir", directory)
        log_step(f"the local cluster of {creating_release.name} has the {len(paths)} secrets of the backup")
    finally:
        run_command("dev", "down", "--dir", directory)


def main():
    (work_directory / "logs").mkdir(parents=True)
    os.chdir(work_directory)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        create_old_cluster()
        backup_values = get_live_values()
        upgrade_cluster()
        check_upgraded_cluster()
    finally:
        stop_processes("")
    check_local_cluster(backup_values, new_release)
    check_local_cluster(backup_values, old_release)
    log_step(f"PASS {release_name}")


if __name__ == "__main__":
    main()
