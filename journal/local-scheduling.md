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
