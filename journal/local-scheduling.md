# Scheduling a local cluster

Commit `f039b16` holds the variants, measured on 120 nodes at 6,000 operations/s. Host contention
moved read p99 by more than any variant did, so the evidence is weak.

| Variant | Result |
|-|-|
| Router wakes once per 0.4 ms | Kept: 23.0 against 24.1 busy cores on a quiet host, for about 1 ms of delay |
| One CPU for each node | Kept with namespaces: more capacity in two contended runs, no gain in the quiet one |
| One session for all processes; gateways at nice -10 | Removed: no gain in three runs, although one early run had suggested it |
| `SCHED_BATCH`; one processor for each gateway | Removed: no gain in two rack repairs each |
| Transparent huge pages | Not adopted: within noise on a 5-site cluster |

On tmpfs, write p50 was 116 ms against about 140 ms, so the shared disk causes most of the writes'
distance from their floor.

## Time slices and pinning

Read p99 in ms at 5,000 operations/s on 500,000 secrets, switched on one running cluster in three rounds
of 8 s, without steal. No variant is outside the noise, so none was adopted.

| Variant | Read p99 | Write p99 |
|-|-|-|
| Pinned nodes, default slice | 162, 87, 115 | 376, 270, 509 |
| Slice of 0.3 ms for nodes | 180, 97, 108 | 431, 272, 352 |
| And for gateways | 152, 89, 157 | 383, 301, 322 |
| Unpinned | 107, 100, 114 | 250, 254, 253 |
| Unpinned, with both short slices | 90, 101, 148 | 243, 255, 361 |

Unpinned writes look steadier, which deserves longer runs. During a repair of 120,000 secrets, the
short slice gave a read p99 of 94, 106, 65 against 113, 96, 80.
