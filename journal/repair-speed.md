# Repair and catch-up at full size

## Problem

A full node has 1.87M items and 2.67M records, and must be rebuilt in 30 s. Nothing above 0.25% of
that size had been measured. `docs/benchmarks-repair.md` has the current figures.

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

## CPU per item

The profile at 200,000 secrets was flat by function, but not by cause: about 60 index lookups of
0.9 µs (two cache misses each) and 15 reads of 3 to 4 µs (a system call) per item.

`bench-repair --secrets 200000 --budget 100000000000 --processors 2 --read-rate 20 --write-rate 5`,
all 10 nodes on 16 vCPUs of a shared machine with a load average of 30 to 370, stores in tmpfs. The
figure is the group's CPU time per rebuilt item. It is not as robust as assumed: one binary measured
265 to 328 µs, probably by the load on the sibling hyperthreads. Each row is one run, compared with
the run just before or after it.

| Change, onto spares | Before | After | In the profile |
|-|-|-|-|
| **E (`261b338`).** Prefetch 64 index entries at once | 265 | 285 | Lookups 7.5 → 2.7 s of 44, with F and G |
| **F (`128d4d8`).** Only a sample before `repair_delay` ends | 285 | 242 | No second inventory |
| **G (`9820995`).** An equal section digest replaces a spare's record read in a bind; cached bindings | 242 | 213 | Bind 4.8 → 2.3 s, with E |
| **H (`f0225f6`).** Contributions and pieces in place, reused HMAC states, smaller tasks | 213 | 195 | Masks 2.9 → 1.7 s |
| **I (`6b18efb`).** Inventories ask only the suspects of the survey | 225 | 205 | 7% fewer bytes |
| **J (`0f5db6b`).** A helper validates an ordinary item without its record | 209 | 192 | Validation 3.2 → 0.7 s |

E's own gain was lost in the noise. F matters less at full size, where the delay covers a small
part of the scan. All together, alternating, three runs each:

| CPU-µs per item | Before | After |
|-|-|-|
| Onto spares | 308, 318, 328 | 182, 205, 228 |
| Onto a replacement, with its catch-up | 252, 224, 273 | 203, 219, 208 |

That is 36% and 16% less, **not the half that was the aim**. In the first 30 s after its start, each
node of this benchmark also redials the 590 absent nodes of the map, up to 11% of these figures.

J keeps the helper's check. It reads the record only to learn that the write is current and that
the writer used no spare, and a count per section of the exceptions proves both.

Not built: bindings on 7 members instead of 9. It saves two puts, but after a second failure the
other spares would not know that the first is taken, and no spare would rebuild a share for a read.

## New epochs (`07dd8ab`)

A scan read every record and asked every member, to find nothing. Options:

| Option | Result |
|-|-|
| Each member checks its own keys in disk order | Still reads every record in each epoch. Not built. |
| A set of the irregular keys | 1.87M entries on a replacement. Not built. |
| A dirty bit per section | Clearing it needs the section's records again. Not built. |
| **An XOR of the irregular keys per section (chosen)** | Exact, 2 KiB per key range, and it returns to zero by itself. A second XOR covers the bindings, which a replacement must get back. |

The periodic scan ignores the summaries, so an error in them delays a repair by at most 30 minutes.

A restart also outlasted `repair_delay`. Scans always start at the same keys, so three restarts
would bind all their spares. The default now grows with the record count if only one member is
absent. **That adds 9 s to the repair of a full node onto spares.** A restart that announces itself
could avoid this cost, but would not cover a crash, and is not built.

At full size, a restart went from 2.0 GB and 39 CPU-s per survivor (ten virtual machines) to 223 MB
and 10 CPU-s, 6 of them for the probes (one machine). Two mistakes showed only at that size:

- Computing the summaries raised the start of a node from 5 to 10 s. One store lock per 64 lookups
  and a sharded batch brought it to 7 s. The other 2 s are not profiled.
- At 3 µs per record the delay was 8 s and the restart 8.9 s, so 20,000 items were still rebuilt.
  The default is 4 µs; that setting is not measured.

## Budget (`979a16d`, `df2284e`)

100,000 secrets at 50 MB/s onto a replacement, steady and highest second: 45 and 54 MB/s before,
45 and 51 with the target pacing its intake, 48 and 53 with the budget divided by 9.5.

Wrong guess: that the 10% shortfall was tokens lost during steps. The replacement owns a tenth of
the keys and lacks no item of them, because it is their spare, so its tenth of the budget was idle.

Running 3 steps of 70 keys instead of 6 of 35 gave 586 → 482 µs per item onto a replacement and
609 → 599 onto spares. At this budget, messages and wakeups cost more than the items.

## Full size

Ten virtual machines before these changes: 60 s onto spares and 94 s onto a replacement, and 75 and
89 s at the default budget. After them, all nodes on one 32-vCPU machine with tmpfs: 46 and 69 s, and
55 and 71 s. The hardware differs, so this is no comparison. An item costs 450 to 480 µs there with
the probes, twice the figure at 200,000 secrets with 2 processors per node; [a later profile](repair-cold-disk.md) shows that the size is not the cause.

## What remains

Onto spares, after I, of 26 CPU-s: allocation and garbage collection 5.7 (the collector scans
196,608 index buckets in each cycle), reading and masking the items 3.6, bindings 2.6, transport 2.1,
the log 2.0, storing 2.0, sealing 1.7.

- A pooled buffer for the received frame: 5.5 KB per item. The helper's are pooled ([cold disks](repair-cold-disk.md)).
- Bindings per absent member instead of per write (`repair-on-demand.md`).
- A replacement's store has one mutex and one writer, and it loads its path index meanwhile.
- Each owner's keys and share of the budget are fixed, so the slowest machine sets the end.

## Review of two shortcuts

`HasOrdinaryItem` validates an order without the record, and `MergeBindings` takes an equal section digest as proof that a write is current. A second reading found no path by which either gives a node a second slot, loses a binding or skips a repair. `replica/shortcuts_test.go` compares each with the record over random commits, moves, early and late items, sweeps and restarts. One harmless flaw remains, found by reading: bindings of a write that is retired across a restart leave a residue in the section's summary, which causes extra inspections until the next start.
