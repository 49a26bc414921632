# Repair and catch-up at full size

## Problem

A full node has 1.87M items and 2.67M records, and must be rebuilt in 30 s. Nothing above 0.25% of
that size had been measured. The target is still missed; `docs/benchmarks-repair.md` has the figures.

## Roofline of one item (1.5 KB)

| Part | CPU-µs | Made of |
|-|-|-|
| Each of 3 helpers | 10 | Read 4, two masks and the product 1.8, log digest 1.5, seal, TLS and socket 2.8 |
| Target | 22 | 3 × (socket, TLS, open, log digest) 12, digest 1.5, put 8 |
| Binding, for a spare | 18 | 7 small puts |

Onto spares that is 131 core-seconds over 9 nodes, 15 s each. A replacement alone needs 41
core-seconds and receives 8.5 GB of payload. Measured: about 550 µs per item on the virtual
machines below, probes included, and 250 to 370 µs on the development machine under other load.

## Machines

Ten virtual machines on shared hosts, joined by user-space tunnels: 8 vCPUs for member 0, and 4
for the others unless stated. One machine receives at most 430 MB/s, and all-to-all 250 to 400 MB/s
each, with half of the vCPUs busy in the kernel. Synchronous writes reach 236 to 975 MB/s. All rows
are single runs, so differences below about 15% are noise.

## Changes

400,000 secrets, unthrottled, in seconds from the kill.

| Tree | Catch-up | Replacement | Spares | CPU per survivor, spares |
|-|-|-|-|-|
| Start (`afa2f8d^`) | 5.8 | 22.5 | 23.5 | 29.4 |
| A, B, C | 3.1 | 15.6 | 13.5 | 19.5 |
| + no yields with several processors | 2.1 | 12.1 | 12.0 | 16.9 |
| + D | 2.0 | 11.0 | 12.6 | 17.9 |
| + scan across ranges | 2.1 | 12.5 | 12.1 | 17.1 |
| + plain mutex in the store | 2.1 | 10.3 | 10.8 | 17.2 |

- **A (`afa2f8d`).** The first spare owns a key, so the owner is usually the target. With 512 keys
  per step instead of 128, a request to a helper has about 190 orders instead of 5. Steps run
  concurrently, and are charged their real bytes.
- **B (`7ddbb59`).** Catch-up compares 16 sections of a bucket. One changed key costs the donor 38
  record reads instead of 611 on each side. An empty node pulls from all members at once.
- **C (`a12fae7`).** A scan repairs from its own inventory. Bindings on item holders and orders for
  homes read no record, and messages are opened in place. A target runs at most 16 batches: 9 owners
  could otherwise fill its store's queue, and writes would be refused. **C alone gained no time** at
  full size (85 and 75 s before, 86 and 85 s after). It saved 5 to 13% of the survivors' CPU and
  5% of the bytes. A and B were not timed apart.
- **D.** Six steps at once, one processor left free, and reuse of the store's batch buffers. No gain
  beyond the noise.
- **Scan across ranges.** In bucket order, all workers used the mutex of one key range. No gain beyond
  the noise; it stays because the estimate of the remaining items then samples all ranges.
- **Plain mutex.** Readers of a `sync.RWMutex` park behind each `Put`. It was faster onto a
  replacement in 3 pairs of 3 (10 to 18%), and onto spares in 2 (11 and 12%).
- **`GOGC=400`**, not adopted: 9.7 s and 11.4 s against 11.0 and 12.6 s, for 240 MiB more.

## Wrong guesses

- That record reads were the limit (C). The block profile showed instead that tasks waited for the
  gate, whose holders waited for the store's mutex or for their own yield.
- That the tunnels capped the group near 200 MB/s. Raw TCP moves 2.9 GB/s all-to-all.
- That 8 vCPUs per member would halve the time. Spares took 60 and 75 s against 75 and 85 s, and the
  replacement no less. Those hosts were busier: one sample showed 16% steal, and a quiet read had a
  p99 of 17 ms against 7.

## What remains

No function dominates a survivor's profile: contributions 19%, bindings 15%, the target's part 11%,
inventories and plans 10%, garbage collection 8%, the scheduler 8%. A replacement uses 3 to 4 of 8 vCPUs;
its store has one mutex and one writer, and it loads its path index meanwhile.

- A store call that looks up or puts a whole batch under one lock.
- Bindings per absent member instead of per write (`repair-on-demand.md`): with the helpers' checks,
  about a quarter of a survivor's CPU, and 1.87M records on each member.
- Per-section digests of the stored items, so that the scan of a healthy group reads nothing.
- Each owner's keys and share of the budget are fixed, so the slowest machine sets the end: one run
  moved 216 MB/s in its middle, which would take 55 s, and took 75 s.
