# Storage engine

## Problem

A full node holds 4.6M records (3.8 GB of values) and must reopen in seconds within about 300 MiB. One test machine also runs 600 small stores on a disk that completes 12,000 to 20,000 fsyncs a second. An earlier measurement chose the engine class: a log with an in-memory index cost 12 CPU-µs per put and 4 per get, Pebble 62–99 and 17–31.

All figures below come from a shared AMD EPYC virtual machine whose load average varied from 3 to 46. Compare only alternating runs.

## Preallocation

The writer extends the file with up to 512 KiB of zeros inside an ordinary commit, so most commits overwrite allocated blocks. Three alternating runs, 1,700 B records:

|Case|Growing file|Preallocated|
|-|-|-|
|1 record per sync, µs per put|416, 393, 375|216, 219, 210|
|16 per sync|32, 44, 41|28, 23, 24|
|256 per sync|7.6, 9.3, 9.7|9.0, 8.1, 8.5|
|120 stores, syncs/s|10,693, 11,810, 11,156|12,344, 13,343, 11,476|

It halves the latency of a small commit, and gains only 3–15% once the disk is saturated. It also detects a full disk before an accepted write needs the space. Not built: zeroing whole segments (too much disk for 600 stores), and recycling files (which retains deleted values).

## Open

|Design|Full size, 2 cores|
|-|-|
|Scan and authenticate every segment, cold cache (includes writing the summaries)|21 s, one run|
|Summaries, cold cache|4.0, 4.1, 4.2 s|
|Summaries without prefetch, warm|4.30, 4.30, 4.26 s|
|Summaries with prefetch, warm|3.39, 3.54, 3.65 s|

The guess was about 2.5 s, dominated by rehashing. The profile showed 54% in `findSlot`, which is cache misses, and 20% in resizing. Loading 64 slots ahead gains 14–21%. Replay is single-threaded; parallel replay by prefix is the next step if Open matters more.

Summaries cost 25 bytes per record and no fsync. They also duplicate each header, so bit rot in a tombstone does not resurrect a value. The price is that Open does not find rot in sealed segments; Get and Scrub do.

## Index

Each 16-bit ID prefix has its own linear-probing table of 24-byte entries without pointers. `ListIDs` reads one table, and a resize moves about a thousand entries, not millions. The live heap is 139 MiB at full size. The default `GOGC` doubles that: peak resident memory was 276–297 MiB for Open and up to 361 MiB over the whole benchmark, which misses the 300 MiB target. With `GOGC=50`, Open peaks at 241–244 MiB. An off-heap index would remove the dependency on the collector, at the price of a custom allocator; it is not built.

## One log for all tables

Separate logs would isolate the frequently rewritten small records from the large ones, but need two fsyncs per commit. With one log, loading 4.13 GB copied 0.70 GB, and disk use peaked at 1.32 × live bytes. Write amplification under sustained overwrites at full size is not measured.

## Metadata in file names

A segment header is a single point of failure: one flipped bit in a salt loses 32 MiB, and one in a key check looks like a wrong key. The version, salt and key check are therefore in the file name. Headers and values are separate ciphertexts (16 more bytes per record), so that a scan can resynchronize at any offset and can name the ID of a corrupt value. Headers have a fixed size for the same reason, which is why they do not use the varint codec.

## Mistakes

- The first garbage threshold counted log bytes only. The disk bound test failed at 1.57 × live bytes on short-lived empty records, whose summary entries are almost half their log size. The accounting now includes summaries.
- The first version treated all damage in the last commit as a torn write, even hours later, so one flipped bit could discard 4 MiB of acknowledged records. An idle store now appends a commit marker, for one fsync per idle period.
- Compaction first carried a corrupt record forward as an unmarked invalid value. After a crash, the scan would have read it as a torn write and dropped the rest of an acknowledged commit. The header now has a flag. Both of these were found by reading the code, and both have tests.

## Verification

The model test compares the store with a map through power loss, torn writes, process kills, failed fsyncs and a full disk, injected at random file system calls while compaction runs. Recovery must equal a prefix of the writes that includes all acknowledged ones. The suite runs 100 seeds of 12 process lifetimes; 1,500 seeds passed once. Goroutine order is not seeded, so a seed does not replay exactly.

Three seeded bugs are in the suite: acknowledge before fsync, no directory sync, and trusting the page cache after a failed fsync. The model also failed on each of four temporary source mutations: drop every tombstone, copy a tombstone over a newer value, remove a segment before the sync, and keep records after a torn one.
