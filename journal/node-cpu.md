# CPU time of a node's reads and writes

The replica and the store, below the transport. [An earlier attempt](not-shipped/node-cpu.md) tuned them in a loop; this one followed the profile of a cluster.

## Problem

`perf` on the 40 nodes of a saturated cluster with 6,000 uniform secrets, on 4 cores of a machine with load averages of 95 to 160. Each message runs with cold CPU caches, so a read that takes 7 µs in a loop took 24 there. Absolute times moved by a factor of 1.6 between runs, so the table has shares of the nodes' samples, from one run each on ext4. The second column includes compact items.

|Share of the nodes' time, %|Before|After|Change|
|-|-|-|-|
|Reads: answering, without the reply|30.2|10.0|Read cache and pooled reply, not measured apart. The second run started with an empty cache|
|Reads: range digests|3.0|0.8|Cached until the next commit|
|Reads: sweeps|1.6|Under 0.5|A flag for each range with work|
|Writes: compaction|6.6|Under 0.4|A small store may have 64 MiB of garbage. The window ended before that was reached, so this overstates the gain|
|Writes: votes and commits|18.3|16.8|A pooled copy of the record|
|Writes: the log's writer|9.9|9.3|None|

## Reads

|Option|Result|
|-|-|
|**A ring of 16 MiB with the settled value and share of each key**|One lookup replaces two system calls, two decryptions and a SHA-256|
|A cache of store values by location|Needs no invalidation, but keeps two index lookups and both decodings. Not built|
|A Go map of decoded replies|The collector would mark 60,000 objects in each cycle, on the only processor. Not built|
|`mmap`|A page cache miss would stop a processor unseen by the scheduler. Not built|

**The gain depends on the working set.** The cluster benchmarks have 13,000 to 16,000 shares on a node, which fit. A full node has 1.07 million, so uniform keys hit 3% of the time and pay for the insertion. [The benchmarks](earlier-benchmarks.md#get-put-and-commit) have both cases.

I first invalidated an entry only at a change of the record. An item of the current write is also erased, after its stripe has moved, and a read in between would have kept that share in memory. `TestReadCacheAgreesWithTheStore` covers it.

## Writes

The profile is flat: no part of a vote exceeds 5%. The 2 to 3 times that was asked for is not in these packages, which were 45% of a node's time under writes.

- **Compaction took the active segment.** Its promises and accepts make it the sparsest, so at the garbage limit the store sealed and compacted a few records at a time. `TestStoreAtItsGarbageLimitCreatesFewFiles` counted 2,555 new files, and 470 since that segment may fill.
- **The first scrub was 5%**, 30 s after a start, and did not yield to requests. It now prefetches its lookups and runs in the gate.
- **Not built:** a raw `pwrite`, because a frozen disk would freeze the node; receipts without tombstones (2%), because a receipt could then be logged again days later.

## Spacing syncs lost

A write's round takes 40 ms or more between sites, so 5 ms between a node's syncs looked free, and should have halved them. Commit `313d4ac3` derives that interval from the map's round trips. `scripts/rack-loss-benchmark` with 20,000 secrets at 4,800 operations a second, alternating on an idle 32-core machine:

||Without|With|
|-|-|-|
|Read p99 in the repair, ms|61, 83, 74|73, 141, 67|
|Quiet write p99, ms|288, 360, 297|308, 317, 316|
|Steal time, s|2, 66, 14|18, 38, 16|
|Busy cores|20 to 22|18 to 22|
|Disk writes a second|42,000 to 62,000|45,000 to 59,000|

It saved up to a tenth of the CPU time, gained no read latency, and added about 15 ms to writes, so it was removed. The disk writes fell little because, by calculation, 22,000 of them are [erasures](erasure-in-place.md#cost).
