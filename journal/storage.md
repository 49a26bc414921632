# Storage engine

## Problem

A full node holds 4.6M records (3.8 GB of values) and must reopen in seconds within about 300 MiB. One test machine also runs 600 small stores on a disk that completes 12,000 to 20,000 fsyncs a second. An earlier measurement chose the engine class: a log with an in-memory index cost 12 CPU-µs per put and 4 per get, Pebble 62–99 and 17–31.

All figures below come from a shared AMD EPYC virtual machine whose load average varied from 3 to 46. Compare only alternating runs.

[A full node on one vCPU](full-node.md) has the later changes to compaction, the index and the start.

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

Separate logs would isolate the frequently rewritten small records from the large ones, but need two fsyncs per commit. With one log, loading 4.13 GB copied 0.70 GB, and disk use peaked at 1.32 × live bytes.

## Start of a full node

`replica.Open` read each record with a random `Get`, and the item scan did the same. With a cold page cache that took 88 s and 15 s at full size (one run). The roofline is one sequential read of 4.9 GB at 1.4–1.9 GB/s, about 3 s, since records and items alternate within pages. All runs below have 2 processors, on a machine with a load average of 17 to 83.

|Change|Before|After|
|-|-|-|
|Visit in disk order: `replica.Open`, 167,000 records|3.2, 4.6, 5.9 s|0.24, 0.22, 0.20 s|
|The same, 2.67M records|88 s|3.4, 4.7 s|
|The same, item scan at full size|15 s|9.5, 10.0 s|
|Load the next summary during replay: `store.Open`|3.2, 3.5, 3.8 s|2.6, 2.8, 3.0, 3.3 s|
|`GOGC` 20 instead of 50: peak resident memory|323, 329 MiB|265–269 MiB|
|Item scan on half of 8 processors|10 s|2.9, 3.1, 5.1 s|

A visit must not miss a record that compaction moves, nor see it twice, because the range digests are sums. Holding a lock against compaction would hang a start on a full disk, where compaction waits without end. Instead, a copy fails while a visit runs, and the compactor retries.

Not built: a digest in each summary entry, which would avoid reading the log but find no corrupt record; and an off-heap index, since 265 MiB is far below the node's 512 MiB.

**Mistake.** The lower `GOGC` raised the ballast from 48 to 120 MiB, and 2 of 12 starts then used exactly 120 MiB more. The allocator zeroes a whole span if it reuses one page of it. The ballast is now released with `madvise`.

## Garbage limit

Items are 81% of `LiveBytes` at full size, so 30% garbage missed the target of 1.5 × item bytes. 2M uniform overwrites at 10,000 a second, in memory, one run each:

|Limit|Largest disk use / item bytes|Copied bytes per write|CPU-s of the run|
|-|-|-|-|
|30%|1.63|4,600|110|
|15%|1.48|8,500|156|

A real node has about 270 writes a second, so the copying is cheap there. It is not when 120 nodes share a machine, so a store below 1.7 GB keeps 30%.

A first run without a rate limit reached 1.84 under both limits: compaction copied only 3,100–3,200 bytes per write and fell behind. It looked up each record of its victim under its own lock, with a cache miss. With groups of 64 it copied 6,200, and 1M writes at 20,000 a second peaked at 1.49. That run also let compaction finish before it began, so the two peaks are not comparable. Nothing slows writers for compaction; a node's message handling limits them first.

## Pebble against the log

Commit `8eaac70` has Pebble 2.1.7 behind `replica.Storage` (`experiments/enginebench`), with AES-GCM on each value, a 64 MiB cache, 32 MiB memtables, Bloom filters and no compression. A write is what a node does for one: 3 records of 150 B and, 7 times in 10, an item of 1,770 B, a receipt and the deletes. 1M secrets, 2 processors, a loaded machine. Writes, reads and erasure ran in memory, and starts from the cold disk.

||Log (2 runs)|Pebble|Pebble, value separation|
|-|-|-|-|
|First write, CPU-µs|11.3–11.4|108|88|
|Overwrite, CPU-µs|33–34|139|145|
|Bytes written per overwrite|6,200–6,800|18,100|18,300|
|Read of record and item, CPU-µs (with pending compaction)|9.3|50|55|
|Stored after the overwrites, GB|2.1|1.8|1.9|
|Open; scan of the records (3 runs), s|1.2–1.3; 1.4–1.5|0–0.5; 1.2–1.4|0–0.5; 1.1–1.4|
|Forced erasure of obsolete values: s; CPU-s; GB left of 1.52 live|17; 7.9; 1.54|7.4; 6.8; 1.56|2.7; 5.1; 1.92|
|Peak resident memory, MiB|178–202|120|121|
|45M empty records, 10 times a full node: open + scan, s|24 + 12|0.8 + 15|Not run|
|Peak resident memory there, MiB|2,200–2,800|104–117|Not run|

The log stays: it needs a quarter to a tenth of the CPU time, has a deadline for erasure, and hides IDs. Pebble erases only by a full manual compaction, and with value separation that left 0.4 GB above the live bytes. Pebble wins on memory and restart, which decides the matter only for nodes several times the full size.

## Metadata in file names

A segment header is a single point of failure: one flipped bit in a salt loses 32 MiB, and one in a key check looks like a wrong key. The version, salt and key check are therefore in the file name. Headers and values are separate ciphertexts (16 more bytes per record), so that a scan can resynchronize at any offset and can name the ID of a corrupt value. Headers have a fixed size for the same reason, which is why they do not use the varint codec.

## Mistakes

- The first garbage threshold counted log bytes only. The disk bound test failed at 1.57 × live bytes on short-lived empty records, whose summary entries are almost half their log size. The accounting now includes summaries.
- The first version treated all damage in the last commit as a torn write, even hours later, so one flipped bit could discard 4 MiB of acknowledged records. An idle store now appends a commit marker, for one fsync per idle period.
- Compaction first carried a corrupt record forward as an unmarked invalid value. After a crash, the scan would have read it as a torn write and dropped the rest of an acknowledged commit. The header now has a flag. Both of these were found by reading the code, and both have tests.

## Verification

The model test compares the store with a map through power loss, torn writes, process kills, failed fsyncs and a full disk, injected at random file system calls while compaction runs. Recovery must equal a prefix of the writes that includes all acknowledged ones. The suite runs 100 seeds of 12 process lifetimes; 1,500 seeds passed once. Goroutine order is not seeded, so a seed does not replay exactly.

Three seeded bugs are in the suite: acknowledge before fsync, no directory sync, and trusting the page cache after a failed fsync. The model also failed on each of four temporary source mutations: drop every tombstone, copy a tombstone over a newer value, remove a segment before the sync, and keep records after a torn one.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Faults

|Fault|Result|
|-|-|
|Crash or power loss|Open recovers a prefix of the writes that includes every acknowledged one. The disk must write 512-byte sectors atomically.|
|Failed fsync, or a write error other than lack of space or descriptors, outside an erasure|The store stops, calls `OnFatal` and acknowledges nothing further. The next Open bypasses the stale page cache.|
|No free file descriptor|Reads continue. Writes that need a new file, compaction and scrubs wait, and retry every 250 ms. Open fails.|
|Less than the reserve is available: 256 MiB, or a quarter of a file system below 1 GiB|A node refuses items and reports a full disk. It accepts deletions, and compacts at a garbage limit of 1%. Destroying secrets therefore frees a full cluster, unless other files have used up the reserve.|
|Full disk|`Put` returns `ErrFull`; reads continue. Queued writes and deletes commit while they fit in the preallocated space (128 to 512 KiB); otherwise their acknowledgements wait. The store retries every 250 ms. Compaction that must copy records waits too.|
|Corrupt value|`Get` returns `ErrCorrupt`, never an older value. `Scrub` deletes the record and reports its ID. So does `CheckSuspects`, if compaction found it.|
|Read error|`Get` and Open return `ErrUnreadable`, and no byte is erased. See read errors.|
|Corrupt header, segment with a summary|Nothing is lost.|
|Corrupt header, segment without a summary|That one write is lost, so the ID's previous value is visible, even if the write was a delete. Open counts it in `DamagedRecordCount`.|
|Corrupt or missing summary|Open scans the segment and writes a new summary. `Scrub` schedules the segment for compaction.|
|Wrong node key, or unknown format version|Open fails (`ErrWrongKey` for the key) and changes no file.|
|Second process|Open returns `ErrLocked`; the lock is `flock` on the directory.|

A segment lacks a summary only if it was written shortly before a crash. Open does not read the values of the others, so their damage appears at `Get` or `Scrub`. `Scrub` reads through the page cache.

The store cannot detect a rollback of the directory or a missing segment. It treats damage to the last commit before a crash as a torn write, unless it had been idle for 2 s. The node's catch-up from its peers covers these cases.

### Read errors

An I/O error proves nothing about the stored bytes. A range of a file is a **bad sector** only after it has failed at each attempt for 30 s, during which the disk could write a probe file and read it back. A fault of the whole disk therefore erases nothing, however long it lasts, and neither does one on a full disk.

|Unreadable data|At once|In a bad sector|
|-|-|-|
|Item|It counts as missing, is neither served nor confirmed, and repair overwrites it. The node reads it again each second|Kept until repair replaces it, for at most 1 hour|
|Register record or metadata, or bindings at a start|The node stops serving and restarts in its process, at intervals that grow from 0.1 to 3 s|Treated as corrupt; the node catches up|
|Summary, or a slot of the epoch state|A start is repeated in the same way|Treated as corrupt|
|Segment without a summary|A start is repeated in the same way|Counts in `DamagedRecordCount`. The file stays unchanged for 1 hour, so a restart in that time reads it again|

Compaction keeps a segment while one of its current records is unreadable. `status` names a serving node that has unreadable records. A home reads and verifies its item before it confirms it to a spare, or reports a repair as done.

### Erasure

The store overwrites the ciphertext of each obsolete item (`Options.ErasedTables`) in place. Each waits up to 20 s or 10 minutes, in which a small store usually compacts it. Over that time the writes are spread evenly, 32 to a sync; the active segment is sealed first. An erasure costs the disk one or two pages, whatever the size of the store. Register records hold no part of a secret, and stay until compaction needs their space.

|Event|Result|
|-|-|
|Power loss|The deletion and the segment's summary are durable before the first byte changes. The other bytes of a sector stay equal, so its old and new content serve the neighbouring records alike|
|Restart|The store reads all obsolete items, newest segment first, and overwrites those that are not erased|
|Read error|The erasure is retried. After a bad sector, or a failed write or sync, compaction removes the segment|
|The item is deleted while compaction copies it|The copy is erased after that compaction, which waits for the scans of a start|
