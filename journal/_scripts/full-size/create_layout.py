"""Writes the inventory, the emulated topology and the list of machines of a run on many machines.

Usage: create_layout.py DIRECTORY HOST_PATTERN GROUPS_PER_SITE CLIENTS_PER_SITE PARTITION_COUNT
HOST_PATTERN has {} for the machine's index. Every process has its own port, so one machine can play all.
A line of machines.txt has the index, host, role, vCPUs, site, network zone, index among the clients, and gateway port.
"""
import itertools, json, pathlib, sys

directory, host_pattern = pathlib.Path(sys.argv[1]), sys.argv[2]
group_count, client_count, partition_count = map(int, sys.argv[3:6])
topology = json.loads((pathlib.Path(__file__).resolve().parents[3] / 'topologies/reference.json').read_text())
names = [site['name'] for site in topology['sites']]
# The emulated network has 8 zones, so four sites share the zone of a neighbour.
ZONES = {'west-4': 'west-1', 'west-3': 'west-2', 'central-4': 'central-1', 'east-4': 'east-1'}
# Each node of these groups has a machine of 4 vCPUs. The other nodes of a rack share one, with 1 vCPU each.
LARGE_GROUPS = {'central-2': range(group_count if group_count > 1 else 0), 'east-2': [0]}
MAP_SITES = ['west-1', 'central-1', 'central-2', 'east-1', 'east-2']
COLLECTOR_SITES = ['central-1', 'east-1', 'central-2', 'east-2', 'central-3', 'east-3', 'central-4', 'east-4'][:2 * partition_count]

zones = [names.index(ZONES.get(name, name)) for name in names]
reference = topology['rtt_ms']
topology['rtt_ms'] = [[0 if a == b else reference[zones[a]][zones[b]] or 1 for b in range(12)] for a in range(12)]
ports, client_indexes, machines = itertools.count(9000), itertools.count(), []


def add_machine(role, cpu_count, site, client_index='-', port='-'):
    host = host_pattern.format(len(machines))
    machines.append(f'{len(machines)} {host} {role} {cpu_count} {site} {ZONES.get(site, site)} {client_index} {port}\n')
    return host


lines = ['format_version = 1', 'state_directory = "state"']
for index, site in enumerate(names):
    large_groups = LARGE_GROUPS.get(site, [])
    small_count = group_count - len(large_groups)
    rack_hosts = [add_machine('storage', small_count, site) for _ in range(10 if small_count else 0)]
    groups = [[add_machine('storage', 4, site) for _ in range(10)] if group in large_groups else rack_hosts for group in range(group_count)]
    gateways = [(add_machine('client', 4, site, next(client_indexes), port), port) for port in itertools.islice(ports, client_count)]
    round_trips = ', '.join(f'{names[other]} = {topology["rtt_ms"][index][other]}' for other in range(index))
    lines += ['[[site]]', f'name = "{site}"', f'region = "{topology["sites"][index]["region"]}"', f'round_trip_ms = {{ {round_trips} }}',
              'gateways = ' + json.dumps([f'{host}:{port}' for host, port in gateways])]
    if site in MAP_SITES:
        lines.append(f'map_server = "{gateways[0][0]}:{next(ports)}"')
    if site in COLLECTOR_SITES:
        lines.append(f'collector = "{add_machine("collector", 8, site)}:{next(ports)}"')
        if partition_count > 1:
            lines.append(f'collector_partition = "{COLLECTOR_SITES.index(site) // 2 + 1}/{partition_count}"')
    if site == 'central-3':
        lines.append(f'monitor = "{add_machine("operator", 8, site)}:8999"')
    for hosts in groups:
        members = ', '.join(f'{{ rack = "r{rack}", address = "{host}:{next(ports)}" }}' for rack, host in enumerate(hosts))
        lines += ['[[site.group]]', f'members = [{members}]']

directory.mkdir(parents=True, exist_ok=True)
(directory / 'inventory.toml').write_text('\n'.join(lines) + '\n')
(directory / 'topology.json').write_text(json.dumps(topology))
(directory / 'machines.txt').write_text(''.join(machines))
