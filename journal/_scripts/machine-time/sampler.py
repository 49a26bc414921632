"""Appends one JSON line of cumulative machine counters each second. Usage: sampler.py OUTPUT TUNNEL_PROGRAM"""
import json, os, sys, time

def read(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ''

def classify(pid):
    arguments = read(f'/proc/{pid}/cmdline').split('\0')
    name = os.path.basename(arguments[0])
    if name == 'sharevault':
        return arguments[1]
    return 'tunnel' if sys.argv[2] in ' '.join(arguments[:2]) else None

kinds = {}
with open(sys.argv[1], 'a', buffering=1) as output:
    while True:
        time.sleep(1 - time.time() % 1)
        row = {'t': round(time.time(), 2), 'cpu': [int(v) for v in read('/proc/stat').split('\n')[0].split()[1:9]], 'p': {}}
        for pid in filter(str.isdigit, os.listdir('/proc')):
            kind, age = kinds.get(pid, (None, 0))
            if age < 3:
                kind = classify(pid)
                kinds[pid] = kind, age + 1
            fields = kind and read(f'/proc/{pid}/stat').rpartition(')')[2].split()
            if fields:
                row['p'][f'{kind}:{pid}'] = [int(fields[11]), int(fields[12]), int(fields[21]) // 256]
        disks = [l.split() for l in read('/proc/diskstats').splitlines() if l.split()[2].startswith(('vd', 'sd', 'nvme'))]
        row['disk'] = [sum(int(d[i]) for d in disks) for i in (3, 5, 6, 7, 9, 10, 12)]
        row['net'] = {l.split(':')[0].strip(): [int(l.split(':')[1].split()[i]) for i in (0, 1, 8, 9)]
                      for l in read('/proc/net/dev').splitlines()[2:]}
        row['psi'] = [int(read(f'/proc/pressure/{k}').split('\n')[0].partition('total=')[2] or 0) for k in ('cpu', 'io')]
        output.write(json.dumps(row, separators=(',', ':')) + '\n')
