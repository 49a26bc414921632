# Baseline

The tag `baseline` is commit `31f0b0965643`. It has TLS, fsync and encryption at rest, and lacks
the message log, access control and the changes of `cpu-per-operation.md`.

## Acceptance at the baseline

One run on a 32-vCPU machine, 120 nodes in 12 namespaced sites, 100,000 secrets, the reference
workload through the gateways at 1,200 operations/s.

| Step | Result |
|-|-|
| Preload | 2,161 writes/s |
| Before the kill | Read p50 32.2 ms, p99 93.6 ms; write p99 256 ms |
| Rack killed and wiped | Read p99 98.4 ms, write p99 276 ms over the repair; no failed request, no wrong answer |
| Repair | 5.3 s; 23,294 items, all from 3 helpers; 0 bytes between sites, by the nodes' transport counters |
| Two more sites killed | 100,000 of 100,000 secrets read back |
| 600 processes | Serving after 4.5 s; 1,523 reads and writes, none failed |
| README commands, non-root, 2 cores | Demo 49 s, tests 6 min 8 s |

## Baseline against b49bbe4

Alternating runs on a fresh 32-vCPU machine, 20,000 secrets, 1,200 operations/s, in ms. The first
baseline run had a busy host (209 s of vCPU wait). An attempt with 100,000 secrets timed out on
such a host and gave no figure.

| Figure | Baseline | b49bbe4 |
|-|-|-|
| Uniform read p99, quiet | 63.3, 53.6, 52.9 | 52.6, 52.8, 52.0 |
| Uniform read p99, repair | 85.4, 56.9, 55.2 | 65.1, 54.3, 69.0 |
| Zipf read p99, quiet | 92.8, 96.3, 74.7 | 75.6, 82.2, 81.9 |
| Zipf read p99, repair | 104.8, 93.2, 78.8 | 80.7, 88.7, 83.6 |
| Uniform write p50 | 129, 112, 110 | 121, 119, 117 |
| Preload, writes/s | 1,454, 2,166, 2,111 | 2,324, 2,954, 3,155 |
| CPU of the whole run, s | 1,228, 1,157, 1,175 | 906, 840, 821 |

CPU fell by 28% although the message log was added. Read latency shows no gain beyond the
baseline's range. On a quiet host, writes are about 7 ms slower, and the uniform repair p99 is
worse in two runs of three, where it misses 1.1 times the quiet p99. Untested guesses: fsync
spacing and the client's log sync for the writes; for the reads, on-demand repair now waits for
log syncs and loses to the hedge.

## Next

- On-demand repair is 5 in-site round trips and several syncs. The target calls itself over TLS,
  and the inventory could be skipped when the spare already knows its binding.
- The delegate takes 2 round trips per batch. Attaching the next prepare to the accept would halve that.
- Admission control in the client, and repair at full size, are not started.
