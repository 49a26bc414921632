"""A proxy answers 503 for one Vault secret for 20 s. strace records the appends and syncs of FILE.finished.

CONTROL=1 forwards every request. Needs vault and strace.
"""
import http.client, http.server, json, os, random, subprocess, threading, time
from cluster import IS_CONTROL, run_scenario

VAULT_ADDRESS = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.241:28311"
RECORD_COUNT, STALL_SECONDS, MAX_SYNC_DELAY_SECONDS = 100, 20, 8
stall_deadline = None


def call_vault(method, path, body=None):
    connection = http.client.HTTPConnection(VAULT_ADDRESS, timeout=30)
    connection.request(method, path, body, {"X-Vault-Token": "root"})
    response = connection.getresponse()
    return response.status, response.read()


def put_vault_secret(path):
    for _ in range(120):
        try:
            if call_vault("POST", "/v1/secret/data/" + path, json.dumps({"data": {"key": "imported"}}))[0] == 200:
                return
        except OSError:
            pass
        time.sleep(0.5)
    raise RuntimeError("Vault did not store " + path)


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        global stall_deadline
        status, body = call_vault("GET", self.path)
        if not IS_CONTROL and "data/accounts/0005" in self.path:
            stall_deadline = stall_deadline or time.monotonic() + STALL_SECONDS
            if time.monotonic() < stall_deadline:
                status, body = 503, b"{}"
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


def measure_sync_delay(cluster):
    cluster.start_cluster("--sites", "4")
    vault_server = subprocess.Popen(["vault", "server", "-dev", "-dev-no-store-token", "-dev-root-token-id=root",
                                     "-dev-listen-address=" + VAULT_ADDRESS], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    state_file, trace_file = cluster.directory + "/import.state", cluster.directory + "/trace"
    try:
        for index in range(RECORD_COUNT):
            put_vault_secret(f"accounts/{index:04}")
        http.server.ThreadingHTTPServer.request_queue_size = 128
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        subprocess.run(["strace", "-f", "--seccomp-bpf", "-ttt", "-y", "-e", "trace=write,pwrite64,fsync,fdatasync,unlinkat", "-o", trace_file,
                        cluster.binary, "import", "--from-vault", "secret", "--overwrite", "--state", state_file, "--concurrency", "16",
                        "--dir", cluster.directory], check=True, timeout=120,
                       env={"PATH": os.environ["PATH"], "VAULT_ADDR": f"http://127.0.0.1:{proxy.server_port}", "VAULT_TOKEN": "root"})
    finally:
        vault_server.kill()
        vault_server.wait()
    append_times, sync_delays = [], []
    for line in open(trace_file, errors="replace"):
        if "/import.state.finished" in line:
            _, timestamp, call = line.split(maxsplit=2)
            if call.startswith(("write", "pwrite")):
                append_times.append(float(timestamp))
            else:
                sync_delays += [float(timestamp) - append_time for append_time in append_times]
                append_times = []
    late_count = sum(delay > MAX_SYNC_DELAY_SECONDS for delay in sync_delays)
    return late_count > 0, (f"expected: no entry unsynced for {MAX_SYNC_DELAY_SECONDS} s; actual: {late_count} of {len(sync_delays)}, "
                            f"for up to {max(sync_delays):.1f} s")


run_scenario(measure_sync_delay)
