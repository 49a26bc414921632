"""Copies the output of scripts/rack-loss-benchmark, and adds the machine's time in 6 s near the end of each run's load.

Usage: rack-loss-benchmark ... | process_times.py
Each kind of process has the CPUs that it used, and its threads that waited for a CPU, as means.
After a line "start", it also samples the use of the generator's cores (from FIRST_CLIENT_CORE) and of the others, every 0.5 s.
"""
import collections, glob, os, sys, threading, time

SAMPLE_SECONDS = 2
START_SAMPLE_COUNT = 8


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


def read_core_ticks():
    """Returns the idle and the total ticks of the generator's cores, and those of the others."""
    cores = [[int(field) for field in line.split()[1:9]] for line in read_text('/proc/stat').splitlines()[1:] if line.startswith('cpu')]
    first_client_core = int(os.environ.get('FIRST_CLIENT_CORE', 1))
    return [(sum(core[3] + core[4] for core in group), sum(map(sum, group))) for group in (cores[first_client_core:], cores[:first_client_core])]


def measure_start():
    ticks = [read_core_ticks()]
    for _ in range(START_SAMPLE_COUNT):
        time.sleep(0.5)
        ticks.append(read_core_ticks())
    return '  ' + ' '.join(name + ' ' + ','.join(f'{100 - 100 * (b[index][0] - a[index][0]) / (b[index][1] - a[index][1]):.0f}' for a, b in zip(ticks, ticks[1:]))
                           for index, name in enumerate(['client%', 'server%']))


def collect_samples():
    while True:
        time.sleep(SAMPLE_SECONDS)
        if sample := take_sample():
            samples.append(sample)


samples = collections.deque()
threading.Thread(target=collect_samples, daemon=True).start()
for line in sys.stdin:
    if line == 'start\n':
        print(measure_start(), flush=True)
        continue
    print(line, end='', flush=True)
    # A sample of the last second can follow the end of the load.
    window = [sample for sample in list(samples) if sample[0] < time.monotonic() - 1][-4:]
    if len(window) > 1 and 'served' in line and not line.startswith('after'):
        print(format_window(window[0], window[-1]), flush=True)
    samples.clear()
