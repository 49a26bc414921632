# Repair on cold disks and shared processors

## Problem

On 600 nodes with one vCPU each, a rack took 619 s to repair, against 46 s on one large machine with
tmpfs ([scale](scale.md)). The guess was that batches were too small. They were not: a step already had
about 430 keys, with one seal, one sync and one reconfirmation. A node in repair got only 19% of a core
more than its neighbours, so it was waiting and not computing.

## Roofline of a full node

| Resource | Need | Time |
|-|-|-|
| CPU | 70 µs per item ([repair-speed](repair-speed.md)) on 9 nodes | 15 s on one core each |
| Disk, one read at a time | 620,000 items and 210,000 records per node, at an assumed 0.5 ms | **415 s** |
| Disk, 32 reads at a time | The same | 13 s, if the disk allows it |
| Disk, sequential | 3.3 GB per node at 500 MB/s | 7 s |
| Budget | 11 GB at 95% of 360 MB/s | 32 s |

With one processor the gate has one slot, and each read of a missing page held it: the second row.

## Profile at full size

`perf` on 3 survivors, with 2 processors each, tmpfs, and 20 read probes a second: **173 µs per item**, no more than
at 200,000 secrets. So the 450 to 480 µs of the earlier benchmark were not caused by the size. That run had
667 probes a second and 32 processors for each node; the two were not separated. The profile was flat:

| Part | Share |
|-|-|
| Collection and sweep (the index's buckets) | 15% |
| Allocation | 7% |
| Record and item reads | 16% |
| Bindings on 9 members | 10% |
| SHA-256 (8 times per item), AES-GCM | 8%, 8% |
| Writes of store and log, mostly page allocation | 10% |

## Changes

`bench-repair --secrets 200000 --scenarios kill --processors 1 --budget 100000000000 --read-rate 20
--write-rate 5`: 140,000 items on one virtual disk, three alternating runs. The 18 cores were **shared**, at load
averages of 30 to 90. Times include the delay of 2 s. Cold means that the segments were dropped from the page cache
just after the kill. The later rows also contain changes to the store.

| Tree | Cache | Seconds | CPU-s per survivor | Disk requests |
|-|-|-|-|-|
| Before (`d379358`) | Cold | 29.9, 38.2, 38.8 | 11.0, 12.7, 12.9 | 376,000 |
| A to D | Cold | 7.2, 9.9, 7.1 | 3.7, 3.9, 3.7 | 78,000 |
| A to D, but in key order | Cold | 10.3, 8.9, 8.8 | 4.7, 4.4, 4.2 | 370,000 |
| A to D, alternating with that row | Cold | 7.4, 7.4, 7.1 | 4.2, 4.0, 3.7 | 135,000 |
| Before | Warm | 11.0, 6.8, 12.1 | 4.0, 3.6, 4.0 | |
| A and B | Warm | 6.9, 8.1, 15.2 | 3.7, 3.7, 4.5 | |
| A to D | Warm | 5.3, 6.5, 6.8 | 2.9, 2.7, 3.2 | |

- **A. Read-ahead (`e0899e7`).** A member samples 12 records of a batch. If one is not cached, it sorts the batch,
  joins records within 64 KiB, and has the kernel load 32 ranges or 1 MiB at a time. It polls for them outside the
  gate. This is most of the gain. A and B alone took 7.5 s against 19.6 s in one cold pair.
- **B. Disk order (`e0899e7`).** Owners take their keys by the position of the record. Members append a write at about
  the same time, so that approximates the order of the items on every helper. It saves two thirds of the disk
  requests and a quarter of the time after the delay. Compaction weakens the correlation; that is not measured, and the
  key-order row is its limit.
- **C. Pacing before the transfer (`55e3f61`, `e101856`).** A step was charged after its bytes had moved, so the burst
  limited an owner to 3 steps, and a network with a round trip of 2 ms left half of the CPU idle. A step now pays an
  estimate before its helpers send, and 6 run at once. Steps shrink if they take over 1.5 s, because 54 of
  them can queue at one replacement. The scan omits inventories without names, which was one round trip of 5.
- **D. Buffers (`55e3f61`).** Helpers read, mask, encode and seal in reused memory, which by the allocation profile removes about half of the 38 KB
  that an item allocated. The gate yields with one raw write to an eventfd instead of two calls on a pipe. C and D were not timed apart.

With a warm cache, an item costs 25% less CPU. **That is not the large factor that was the aim**; it is still twice the roofline.

On separate virtual machines with full nodes under the reference load, one run each, a group rebuilt 15,000 to 32,000
items a second before and 42,000 after with 4 vCPUs per node. With 5 nodes on 5 vCPUs it was 8,000 and 26,000.
At 300 MB/s the first layout took 60 s including 13 s of detection and delay, so the default budget is now 360 MB/s.

## Full size

`bench-repair --scenarios kill --budget 100000000000` on an idle machine with 32 vCPUs and tmpfs, alternating. The later tree has
every change between the two commits, also those of the store and [of reads](repair-on-demand.md). The earlier figure for memory
includes 120 MiB that were not resident.

| Figure | `e9de97f` | `6e07ead` |
|-|-|-|
| Seconds, of which 10.7 are the delay | 35.7, 35.3, 34.3 | 31.0, 29.6, 31.0 |
| CPU-µs per item, with 667 read probes a second | 333, 318, 312 | 252, 240, 252 |
| Read p99, ms | 38.0, 25.9, 25.3 | 12.7, 12.0, 12.9 |
| Reads of lost shares, p50, ms | 6.4, 5.0, 5.0 | 3.3, 3.1, 3.3 |
| Reads that needed a third site | 1, 0, 0 | 0, 1, 1 |
| Peak memory, MiB | 515, 509, 505 | 381, 379, 382 |

The earlier tree took 35 s here and 46 s in its first measurement, so part of the 450 to 480 µs was that machine's.

## The contention pause is removed (`55e3f61`)

It paused background work for four times the time that the process had waited for a CPU. With 5 single-processor nodes on
5 vCPUs, a group rebuilt 2,000 to 3,500 items a second with the machine 39% idle, and it never had a measured gain.

The cost of all this is density. On the oversubscribed cores above, the probes' read p99 during the repair rose from
23, 32 and 28 ms to 56, 67 and 44 ms with a cold cache, for a window a fifth as long. With a warm cache it was 82, 35 and 40
against 46, 61 and 67 ms. These are 100 to 750 reads each. The budget is the setting for that trade.

Inside one process with one processor, a wake-up from the network waited for 0.27 ms of the process's CPU time at the median,
1.3 ms at p90 and 4.6 ms at p99 (2.7 ms without collections), in one run. Large frames and writes run outside the gate.

## The budget's peak

At 50 MB/s onto spares, steady and highest second: 50 and 56 MB/s before, and also with C alone. The wrong guess was that
charging first would be enough; the steps of 9 owners still coincide. With 95% of the budget: 47 and 53, 43 and 51, 47 and 51.
Onto a replacement: 38 and 45, 35 and 48, 45 and 49, against 37 and 45 before. The low rates were at load averages above 80.

## A store that stopped for good (`d379358`)

Seeding a full group hung. A record that filled both its 4 MiB batch and its segment started a new batch without making the
full one due, and the writer never passed it. Any 4 MiB without a sync request could cause this, such as a catch-up.

## Not built

| Option | Reason |
|-|-|
| Skip the target's record read, by a proof in the order | 12% of a replacement's CPU, but a new wire version, and the target would trust the owner about the stripe |
| Bind all keys during the delay, so that reads need no binding | A restart just beyond the delay would use up a spare of every key |
| A kernel priority for the gate's threads | A descheduled thread would hold the store's mutex, or stall a collection |
| A cheaper mask cipher | The key schedules allocate 6 KB per item, but old and new helpers must agree during an upgrade |
