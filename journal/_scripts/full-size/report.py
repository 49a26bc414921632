"""Prints the figures of a run from the unpacked results of step.sh.

Usage: report.py MACHINES_FILE RESULT_DIRECTORY FUNCTION ARGUMENT...
RESULT_DIRECTORY/INDEX/logs is one machine's. A time is in seconds from the environment's ORIGIN, a Unix time.
A WINDOW is NAME=START:END, and a SELECTION a regular expression for lines of MACHINES_FILE.
"""
import collections, functools, json, math, os, pathlib, re, statistics, sys

BUCKET_RATIO, TIMEOUT_MS = 1.02, 5000
machine_lines, results = open(sys.argv[1]).read().splitlines(), pathlib.Path(sys.argv[2])
origin = float(os.environ.get('ORIGIN', 0))


def select_machines(selection):
    return [int(line.split()[0]) for line in machine_lines if re.search(selection, line) and (results / line.split()[0]).exists()]


def parse_window(window):
    name, _, period = window.partition('=')
    return name, *(origin + float(value) for value in period.split(':'))


@functools.cache
def load_lines(index, name):
    return [json.loads(line) for line in open(results / f'{index}/logs/{name}') if line.endswith('}\n') or line.endswith('}')]


def get_percentiles(histogram, fractions, convert=lambda bucket: BUCKET_RATIO ** bucket):
    values, total = [], sum(histogram.values())
    for fraction in fractions:
        count = 0
        values.append(next((convert(key) for key in sorted(histogram) if (count := count + histogram[key]) >= fraction * total), math.nan))
    return values


def format_values(values):
    return '/'.join(f'{value:.0f}' if value >= 10 else f'{value:.1f}' for value in values)


def sum_histograms(indexes, start, end):
    """A failed request counts at the timeout."""
    sums = collections.defaultdict(collections.Counter)
    for index in indexes:
        for instant, period in load_lines(index, 'histograms.json')[0]['periods'].items():
            if start <= int(instant) < end:
                for kind, histogram in period.items():
                    sums[kind].update({int(key): count for key, count in histogram.items()})
    for kind in 'read', 'write':
        sums[kind][math.log(TIMEOUT_MS, BUCKET_RATIO)] += sum(sums[kind + '_failed'].values())
    return sums


def get_shares(index, start, end):
    """Returns the machine's shares of time in percent, and the vCPUs of each kind of process."""
    rows = [row for row in load_lines(index, 'machine.jsonl') if start <= row['t'] <= end]
    user, nice, system, idle, disk, interrupt, softirq, steal = ticks = [b - a for a, b in zip(rows[0]['cpu'], rows[-1]['cpu'])]
    shares = dict(compute=user + nice, send=system + interrupt + softirq, disk=disk, stolen=steal, idle=idle)
    cpus = collections.Counter()
    for first, second in zip(rows, rows[1:]):
        for name, counters in second['p'].items():
            if name in first['p']:
                cpus[name.split(':')[0]] += (sum(counters[:2]) - sum(first['p'][name][:2])) / 100 / (rows[-1]['t'] - rows[0]['t'])
    return {name: 100 * value / sum(ticks) for name, value in shares.items()}, cpus


def print_latency(selection, *windows):
    indexes = [index for index in select_machines(selection) if ' client ' in machine_lines[index]]
    for name, start, end in map(parse_window, windows):
        sums = sum_histograms(indexes, start, end)
        text = ' '.join(f'{kind} {format_values(get_percentiles(sums[kind], [.5, .9, .99]))} failed {sums[kind + "_failed"][1]}+{sums[kind + "_failed"][2]} of {sum(sums[kind].values())}'
                        f' floor {format_values(get_percentiles(sums[kind + "_floor"], [.5, .99], int))}' for kind in ('read', 'write'))
        print(name, text, 'echo', format_values(get_percentiles(sums['echo'], [.5, .9, .99, .9987])), 'wrong', sums['read_failed'][3] + sums['write_failed'][3])


def print_gateways(*windows):
    """Attributes the slowest 1% of the reads, and the failures, to the gateways."""
    indexes = select_machines(' client ')
    for name, start, end in map(parse_window, windows):
        sums = {index: sum_histograms([index], start, end) for index in indexes}
        threshold, = get_percentiles(sum_histograms(indexes, start, end)['read'], [.99], float)
        slow_counts = {index: sum(count for bucket, count in sums[index]['read'].items() if bucket >= threshold) for index in indexes}
        tails = {index: get_percentiles(sums[index]['read'], [.99])[0] for index in indexes}
        ordered = sorted(tails.values())
        print(name, 'own p99: least, half, 90%, last', format_values([ordered[0], ordered[len(ordered) // 2], ordered[len(ordered) * 9 // 10], ordered[-1]]),
              '; gateways without a failed read:', sum(not sums[index]['read_failed'] for index in indexes))
        for index in sorted(indexes, key=slow_counts.get)[:-5:-1]:
            shares, _ = get_shares(index, start, end)
            print(f'  {index}: {100 * slow_counts[index] / sum(slow_counts.values()):.0f}% of the slowest, p99 {tails[index]:.0f}, stolen {shares["stolen"]:.0f}%, idle {shares["idle"]:.0f}%,'
                  f' failed reads {sum(sums[index]["read_failed"].values())}, writes {sum(sums[index]["write_failed"].values())}')


def print_time(selection, *windows):
    for name, start, end in map(parse_window, windows):
        rows = {index: get_shares(index, start, end) for index in select_machines(selection)}
        cpus = sum((row[1] for row in rows.values()), collections.Counter())
        print(name, len(rows), 'machines', *(f'{key} {statistics.mean(row[0][key] for row in rows.values()):.0f}%' for key in ('compute', 'send', 'disk', 'stolen', 'idle')),
              '| most stolen', *(f'{index}:{rows[index][0]["stolen"]:.0f}' for index in sorted(rows, key=lambda index: -rows[index][0]['stolen'])[:5]),
              '| vCPUs', *(f'{kind} {count:.1f}' for kind, count in cpus.most_common() if count > 0.2))


def print_jobs(pattern):
    """Prints when half, 90% and all of the matching jobs had ended."""
    starts, ends = [], []
    for index in select_machines(''):
        path = results / f'{index}/logs/events'
        for instant, action, *fields in map(str.split, open(path) if path.exists() else []):
            if re.fullmatch(pattern, fields[0]):
                starts.append(float(instant)) if action != 'end' else ends.append((float(instant), index, fields[1]))
    first, ends = min(starts), sorted(ends)
    print(f'{len(starts)} started from {first - origin:.1f} to {max(starts) - origin:.1f}, exit codes', dict(collections.Counter(end[2] for end in ends)))
    if ends:
        print('  half, 90%, last', format_values([ends[position][0] - first for position in (len(ends) // 2, len(ends) * 9 // 10, -1)]),
              *(f'| {index}: stolen {get_shares(index, first, instant + 2)[0]["stolen"]:.0f}%' for instant, index, _ in ends[-3:]))


def print_repair(fault_time, *groups):
    """Prints the seconds from the fault to the first poll after it in which each group was whole again."""
    from datetime import datetime
    polls = sorted((datetime.fromisoformat(poll['time']).timestamp() - origin - float(fault_time), poll.get('damaged_groups', []), poll['rebuilt_items'])
                   for poll in load_lines(select_machines(' operator ')[0], 'watch.jsonl'))
    polls = [poll for poll in polls if poll[0] > 2]
    ends = {}
    for group in map(int, groups):
        damaged_at = next(poll[0] for poll in polls if group in poll[1])
        ends[group] = next((round(poll[0], 1) for poll in polls if poll[0] > damaged_at and group not in poll[1]), math.inf)
    print(ends, 'items', [poll for poll in polls if poll[0] <= max(ends.values()) + 0.1][-1][2] - polls[0][2])


globals()[sys.argv[3]](*sys.argv[4:])
