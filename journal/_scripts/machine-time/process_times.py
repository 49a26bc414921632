"""Copies the output of scripts/rack-loss-benchmark, and adds the machine's time in the last 7 s of each run's load.

Usage: rack-loss-benchmark ... | process_times.py
Each kind of process has the CPUs that it used, and its threads that waited for a CPU, as means.
"""
import collections, glob, sys, threading, time

WINDOW_SECONDS = 7


def read_text(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ''


def take_sample():
    threads, has_load = {}, False
    for process in glob.glob('/proc/[0-9]*'):
        arguments = read_text(process + '/cmdline').split('\0')
        if not arguments[0].endswith('sharevault'):
            continue
        kind = arguments[2] if arguments[1] == 'dev' else arguments[1]
        has_load = has_load or kind == 'bench'
        for path in glob.glob(process + '/task/*/schedstat'):
            if fields := read_text(path).split():
                threads[path] = kind, int(fields[0]), int(fields[1])
    ticks = [int(field) for field in read_text('/proc/stat').split()[1:9]]
    return has_load and (time.monotonic(), ticks, threads)


def format_window(first, last):
    user, nice, system, idle, disk, interrupt, softirq, steal = (b - a for a, b in zip(first[1], last[1]))
    shares = dict(compute=user + nice, kernel=system + interrupt + softirq, disk=disk, stolen=steal, idle=idle)
    running, waiting = collections.Counter(), collections.Counter()
    for path, (kind, run_time, wait_time) in last[2].items():
        _, initial_run_time, initial_wait_time = first[2].get(path, (kind, 0, 0))
        running[kind] += (run_time - initial_run_time) / 1e9 / (last[0] - first[0])
        waiting[kind] += (wait_time - initial_wait_time) / 1e9 / (last[0] - first[0])
    return '  ' + ' '.join([f'{name} {100 * value / sum(shares.values()):.0f}%' for name, value in shares.items()] +
                           [f'{kind} {cpus:.1f}/{waiting[kind]:.0f}' for kind, cpus in running.most_common() if cpus >= 0.1])


def collect_samples():
    while True:
        time.sleep(1)
        if sample := take_sample():
            samples.append(sample)


samples = collections.deque(maxlen=WINDOW_SECONDS + 2)
threading.Thread(target=collect_samples, daemon=True).start()
for line in sys.stdin:
    print(line, end='', flush=True)
    # The last sample can follow the end of the load.
    if len(samples) == samples.maxlen and 'served' in line:
        print(format_window(samples[0], samples[-2]), flush=True)
    samples.clear()
