# CPU time of a node's read and write

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

This covers the replica and the store: everything below the transport, the codec of messages and the message log. "Before" is `669c360` with items of the compact size. Runs alternate, on one core of a machine with load averages of 40 to 140, where a cache miss costs 100 to 220 ns. The least costs are estimates.

## Read

One request to a holder of a share, of 8 in a read. `BenchmarkRead`:

||Least|Before|After|
|-|-|-|-|
|System calls|0 with all data in memory (1.4 GB); 2 from the page cache|2|2|
|Allocations|0|8, of 1,405 B|0|
|Copies of the share|1 from the page cache; decryption is in place|1|1|
|CPU-µs, full node|About 3: 2 calls of 0.9, 4 cache misses of 0.2, 0.3 for AES-GCM and 0.1 for SHA-256|8.8, 8.9, 8.9|5.7, 6.2, 7.5|
|CPU-µs, 50,000 records (one run)|About 2.5|6.9|4.7|

At 3 GHz that is 9,000 cycles against about 20,000 on a full node. In the small one, the two `preadv2` calls are 49%, the index 14%, decoding 11% and decryption 10%. The gain is from a pooled reply and buffer, and from decoding only the ballot and value. The two were not measured apart.

The second read remains. It is 2.1 µs, and was 6.5% of a node's time in a profile of a saturated cluster:

|Option|Why it was not built|
|-|-|
|The share in the record|Items are written before their record commits, and are found by write ID everywhere. Each commit would read and write the item again: about 16 × 6 µs for a write, against 5 reads × 8 × 2 µs|
|The committed value in memory|72 B for each of 1.07 million shares is 77 MB. The peak has 15 MiB to spare|
|A cache of 2 MB|No gain under uniform keys on a full node; an estimated 2% of a read under Zipf keys|
|`mmap`|The page cache would count as resident memory, and a fault would stop a processor unseen by the scheduler|

## Write

The mean over a node's 7 items and 3 commit notices in 10 writes, with erasure and compaction, without receipts. `BenchmarkWrite` has 50,000 secrets and syncs every 64 writes.

||Least|After|
|-|-|-|
|Store reads|1, the previous record|1.7|
|Store appends|3.8: promise, item, accept and tombstone on 7 in 10, and the commit|3.8|
|Allocations|2: the key's state and the vote|9, of 2,100 B, with the benchmark's; before 13, of 6,100 B|
|Copies of a value|3: encoding, encryption, page cache|3, and as many for each copy by compaction|
|CPU-µs|About 10: 1.5 to read, 4 to encode and encrypt, 2 for cache misses, 2 for `pwrite`|27.3, 28.3, 28.6; before 39.8, 40.3, 40.3|

Saving records is 22%, compaction 19%, loading the previous record 19%, the sweep with its erasures 13%, the item 11% and the writer 7%. Records of writes in progress were already in memory, from the first message until 500 ms after the last.

Each change by itself, in a slower minute:

|Change|CPU-µs|
|-|-|
|Before|50.7, 51.4, 54.4|
|Shorter values, pooled copies of the record and item, and a bitmap instead of compaction's lookups|44.5, 45.8, 46.6|
|Compaction allocates its lists once|42.4, 43.8, 44.4|
|A small store may have as much garbage as live bytes, up to 32 MiB|35.7, 35.7, 37.1|

The last helps only nodes with under 107 MiB, where compaction was 30%, a quarter of it in creating files. On a full node, the store alone went from 52.8 to 41.9 CPU-µs for a write with its receipt, and copies 1,270 B instead of 1,460 (one run each). The short layout of unsettled records came later, and was not measured by itself.

**The read before an erasure** stays, at 1.9 µs. It keeps the writer of one path from erasing another's item by naming its write ID. Three replacements failed on paper:

- A write ID with 64 bits of a hash of its key falls to 2^64 hashes.
- The section summaries are XORs, which a writer can cancel with two paths.
- A keyed fingerprint of each item is safe, but costs 20 MB and three cache misses, a third of the gain.

## A mistake

`8eeabff` pooled the copy of the record that a vote changes. A promise pointed into that copy and was encoded after the sync, so proposers adopted the states of other keys, and acknowledged secrets were lost. The package's tests and the integration tests that I ran passed. I had skipped the simulation, where nearly every seed failed. `c5dd8fd` fixed it three minutes later, and `TestPromiseKeepsItsProposalAfterLaterRequests` now fails without the fix.
