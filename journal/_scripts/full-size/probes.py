"""The measurements of step.sh. Usage: probes.py FUNCTION ARGUMENT..."""
import collections, concurrent.futures, glob, http.client, json, math, os, random, socket, ssl, struct, subprocess, sys, threading, time

ECHO_BASE_PORT = 7000
ECHO_RECORD = struct.Struct('<dHf')
BUCKET_RATIO = 1.02


def read_machines(role):
    return [fields for line in open(os.environ['MACHINES_FILE']) if (fields := line.split())[2] == role]


def serve_echo(index):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(('', ECHO_BASE_PORT + int(index)))
    while True:
        server.sendto(*server.recvfrom(64))


def send_echoes(path, rate, duration):
    """Records the time, the target and the round trip of echoes to random storage machines."""
    targets = [(socket.gethostbyname(machine[1]), ECHO_BASE_PORT + int(machine[0])) for machine in read_machines('storage')]
    client, output = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), open(path, 'ab', buffering=4096)
    client.bind(('', 0))

    def receive_replies():
        while True:
            reply, (_, port) = client.recvfrom(64)
            sent_at, = struct.unpack('d', reply)
            output.write(ECHO_RECORD.pack(sent_at, port - ECHO_BASE_PORT, 1000 * (time.time() - sent_at)))

    threading.Thread(target=receive_replies, daemon=True).start()
    for _ in range(int(rate) * int(duration)):
        time.sleep(1 / int(rate))
        client.sendto(struct.pack('d', time.time()), random.choice(targets))


def get_bucket(milliseconds):
    return round(math.log(max(milliseconds, 0.1), BUCKET_RATIO))


def read_samples(path):
    """Yields the Unix time, latency in ms, floor in ms, outcome and kind of each complete sample."""
    from datetime import datetime
    header, _, content = open(path, 'rb').read().partition(b'\n')
    if not content:
        return
    started_at, position = datetime.fromisoformat(json.loads(header)['started_at']).timestamp(), 0
    while position < len(content) and content[position] and position + content[position] < len(content):
        fields, value, shift = [], 0, 0
        for byte in content[position + 1:position + 1 + content[position]]:
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                fields.append(value)
                value = shift = 0
                if len(fields) == 6:
                    break
        position += 1 + content[position]
        offset = fields[0] - (fields[0] >> 63 << 64)
        yield started_at + offset / 1e9, fields[2] / 1e6, fields[3] / 1e6, fields[4], ('read', 'write')[fields[5]]


def print_histograms(directory):
    """Prints, for each 5 s, the histograms of the requests and of the echoes' excess over the minimum of their pair."""
    periods = collections.defaultdict(lambda: collections.defaultdict(collections.Counter))
    for path in glob.glob(f'{directory}/load-*'):
        for instant, latency, floor, outcome, kind in read_samples(path):
            period = periods[int(instant) // 5 * 5]
            period[kind + '_floor'][round(floor)] += 1
            if outcome:
                period[kind + '_failed'][outcome] += 1
                period[kind + '_failure_time'][get_bucket(latency) // 10 * 10] += 1
            else:
                period[kind][get_bucket(latency)] += 1
    content = open(f'{directory}/echo', 'rb').read()
    echoes, minimums = list(ECHO_RECORD.iter_unpack(content[:len(content) - len(content) % ECHO_RECORD.size])), {}
    since = float(open(f'{directory}/delayed-since').read())
    for instant, target, round_trip in echoes:
        if instant > since:
            minimums[target] = min(round_trip, minimums.get(target, math.inf))
    for instant, target, round_trip in echoes:
        if instant > since:
            periods[int(instant) // 5 * 5]['echo'][get_bucket(round_trip - minimums[target]) // 4 * 4] += 1
    json.dump({'minimums': {target: round(value, 1) for target, value in minimums.items()}, 'periods': periods}, sys.stdout, separators=(',', ':'), sort_keys=True)


def send_request(host, port, path, headers):
    connection = http.client.HTTPSConnection(host, int(port), timeout=10, context=ssl.create_default_context(cafile=os.environ['VAULT_CACERT']))
    try:
        connection.request('GET', path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def poll_status(token_path, duration):
    """Prints the monitor's report every 3 s, without its nodes and its sound groups."""
    host, headers = read_machines('operator')[0][1], {'Authorization': 'Bearer ' + open(token_path).read().split()[0]}
    for _ in range(int(duration) // 3):
        time.sleep(3 - time.time() % 3)
        code, body = send_request(host, 8999, '/status.json', headers)
        if code != 200:
            print(json.dumps({'time': time.time(), 'error': f'{code} {body}'}), flush=True)
            continue
        report = json.loads(body)
        nodes = [node for group in report['groups'] for node in group['nodes'] if node]
        report['max_memory_bytes'] = max((node.get('memory_bytes', 0) for node in nodes), default=0)
        report['node_log_backlog_bytes'] = sum(node.get('log_backlog_bytes', 0) for node in nodes)
        keys = 'problem', 'epoch', 'items_awaiting_repair', 'undecodable_stripes', 'handed_off_stripes', 'rebuilt_items', 'items_awaiting_replacement'
        report['groups'] = {group['id']: {key: group[key] for key in keys if group.get(key)} for group in report['groups'] if group.get('problem')}
        report['gateways'] = [gateway for gateway in report.get('gateways', []) if gateway.get('error') or gateway.get('problem')]
        print(json.dumps({'time': time.time(), **report}, separators=(',', ':')), flush=True)


def print_status(path, count='1', stride='1'):
    from datetime import datetime
    for line in open(path).readlines()[::-int(stride)][:int(count)][::-1]:
        report = json.loads(line)
        lags = [('' if collector['is_proved'] else '!') + (str(round(report['time'] - datetime.fromisoformat(collector['audited_until']).timestamp())) if 'audited_until' in collector else '?')
                for collector in report.get('collectors', [])]
        keys = 'reachable_nodes secrets items_awaiting_repair undecodable_stripes handed_off_stripes rebuilt_items automatic_rebuild_items stripes_without_spare overexposed_writes moving_ranges'.split()
        print(round(report['time']), report.get('error') or report['summary']['state'], *(f'{key.replace("_items", "").replace("_stripes", "")}={report[key]}' for key in keys if report.get(key)),
              f'groups={len(report.get("groups", []))} backlog_mb={report.get("node_log_backlog_bytes", 0) >> 20} lag=' + ','.join(lags))
    for problem in report.get('summary', {}).get('problems') or []:
        print(' ', problem['text'][:250], str(problem.get('details', ''))[:250])


def measure_revocation(*command):
    """Creates and revokes a token, and prints when the gateways first refused it."""
    started_at = time.time()
    created = subprocess.run([command[0], 'token', 'create', 'revoked', '--allow', 'read:*', '--json', *command[1:]], capture_output=True, text=True)
    print(f'create: exit code {created.returncode} after {time.time() - started_at:.2f} s', created.returncode and created.stderr or '')
    token, gateways = json.loads(created.stdout), read_machines('client')

    def get_code(gateway):
        return send_request(gateway[1], gateway[7], '/v1/secret/data/bench/1', {'X-Vault-Token': token['token']})[0]

    def wait_for_refusal(gateway):
        while time.time() - started_at < 45:
            if get_code(gateway) == 403:
                return round(time.time() - started_at, 2)
            time.sleep(0.1)
        return math.inf

    with concurrent.futures.ThreadPoolExecutor(len(gateways)) as pool:
        codes = list(pool.map(get_code, gateways))
        print('status codes before:', dict(collections.Counter(codes)))
        started_at = time.time()
        delays = pool.map(wait_for_refusal, [gateway for gateway, code in zip(gateways, codes) if code == 200])
        revoked = subprocess.run([command[0], 'token', 'revoke', token['accessor'], *command[1:]], capture_output=True, text=True)
        print(f'revoke: exit code {revoked.returncode} after {time.time() - started_at:.2f} s', revoked.stderr)
        print('seconds from its start to the refusal:', sorted(delays))


globals()[sys.argv[1]](*sys.argv[2:])
