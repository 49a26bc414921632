# A full node on one vCPU

The [run on 600 nodes](scale.md) missed three targets of a node: it wrote 7 MB/s for 0.4 MB/s of new items, restarted in 21 s, and peaked at 565 MiB. "Before" is `e9de97f`. All runs shared their cores and the disk, at load averages of 30 to 160 on 18 cores, so only CPU times and byte counts are comparable. A dependent cache miss cost 220 ns even in a quiet minute.

## Write amplification

The guess was the 15% garbage limit. It was one of four causes:

1. Copies went through the commit path, which writes zeros ahead of the log, so most were written twice.
2. Copies shared segments with promises and receipts, which are obsolete within seconds. Each segment began its life with garbage that used up part of the limit.
3. The limit.
4. The erasure deadline. Under uniform writes each segment has an obsolete value within seconds, so the whole store is rewritten every hour: 1.1 MB/s, or 4,300 B per write at the design rate. No garbage limit gets below that.

Compaction now writes its own segments (`1389f8a`). The difficulty is the order of replay: a copy must lose against a write that overtakes it. The active segment therefore skips 15 numbers, and outputs take those. The format is unchanged. Sealing the active segment for each compaction would also work, but adds a file creation and a directory sync to a commit each time.

1.5 million uniform overwrites, old and new side by side:

||Before|After|
|-|-|-|
|Copied bytes per write|7,195, 7,112, 7,108|5,330, 5,127, 5,191|
|Written bytes per write|11,392, 12,337, 11,633|9,003, 8,814, 8,872|
|CPU-µs per write|81, 96, 91|67, 73, 73|
|Largest disk use / item bytes|1.497, 1.495, 1.495|1.484, 1.487, 1.493|

The limit rose to 17% in the same step, so the two gains are not separated. 18% reached 1.501 and was dropped. This benchmark commits large batches, of which the old code zeroed only a part, so it understates cause 1. The rate on a real node at the design load was not measured again.

Fresh bytes were written twice as well. After a batch of 64 KiB, `fallocate` now replaces the zeros (`3365318`, not in the table): at 64 puts per commit, 2,070 instead of 4,610 B reach the disk per put of 1,700 B. Its effect on time was within the noise: 50, 45, 28 against 46, 32, 43 µs per put.

Not built:

- Copying without decryption. It needs keys or nonces that do not depend on the segment, and would carry corruption forward unseen. The two passes are 4% of a busy small node's CPU time.
- A second log for short-lived records: two syncs per commit.
- A tombstone horizon for each table, which would drop the receipts' tombstones, about 6% of the garbage.
- More garbage in small stores. Compaction is 14% of a node's CPU time at 60,000 secrets and 2,000 writes a second on 40 nodes, but those stores already exceed the disk target.

**A bug found by reading.** After a restart, a value's erasure deadline counted from the creation of the segment with the superseding record. Once compaction had copied that record, a restart extended the deadline. It now counts from the value's own segment, which can only be too early.

The crash model passed 1,500 seeds. The tests fail on each of six temporary mutations: no sync of an output, no directory sync, outputs numbered above the active segment, no tombstone horizon, no deadline for an overtaken copy, and a tombstone copied before a later delete is durable.

## Restart

One core with a cold cache reproduced it: 22 s, of which `replica.Open` took 17. Records and items alternated within pages, so it read all 4.9 GB for 0.6 GB of records.

- Compaction separates items from other records, and bounds the mixed segments at 256 MiB. The price is that each item is copied once soon after it is written, also in a preload.
- The index has 4,096 buckets per table instead of 65,536, whose headers were a cache miss of their own. Entries hold whole IDs and a segment handle, which also removes a map lookup.
- A member of a repaired group has bindings for most items, and read each at random. With 30 deaths a day that is every node's normal state, and no benchmark had it. A Go map of them raised the peak from 295 to 396 MiB; a table of 12-byte entries replaced it.

|CPU-s until the replica is open|Before|After|
|-|-|-|
|Just loaded (not alternated)|20.8|5.9|
|At the garbage limit|22.4, 21.9, 16.9|10.5, 13.4, 10.7|
|The same with bindings|31.7, 29.4, 29.4|11.7, 15.7, 14.3|
|Peak resident MiB with bindings|424, 405, 429|361, 341, 345|

The gains of the first two changes were not measured apart. In the last two rows the old store was just loaded and the new one had had 2 million overwrites. The target is still missed there on contended cores. The profile is flat, and led by the index: replay, the check that a record is current, and the lookup of its item. Building the repair summaries after the node serves would remove about a third.

Tried without gain: huge pages for an index of this size (218 against 223 ns per dependent miss), and prefetching fewer entries (3.4–3.7 against 3.2–3.4 s in `store.Open`). Larger growth steps save 0.5 s but cost 25 MiB.

## Memory

- The index is 31 B per entry: 139 MiB, and about 215 with bindings and a spare's items. The collector adds 20% and 24 MiB.
- A heap profile of a real node had 69 MB in the maps of active keys. A preload in key range order passes each range's keys through its map at once, and a Go map never shrinks. Each sweep also iterated over them, for 7% of a quiet node's CPU time. A sweep now replaces a map that is three quarters empty.
- The status field `memory_bytes` included the 120 MiB ballast, which is not resident. `bench-repair` reported 289 MiB where the kernel reported 187.
- The path index copied its write buffer for each block: 1.4 GB of garbage at 900,000 paths.

Whole nodes were measured only at a third of the full size: 179–187 MiB through a repair. An off-heap index would save the collector's 20%, and needs an allocator of its own.

## Reads

A cached read of a record and a share on a full node fell from 14.2, 14.4, 16.5 to 13.1, 12.8, 13.8 CPU-µs, through the index and reused buffers. That is less than hoped. The two `preadv2` calls are 44%, the index 13% and decryption 11%, nearly all of it cache misses. `mmap` would count the page cache as resident memory and block on a fault. A cache of records would help only small stores and skewed keys, by an estimated 5% of a node's time.

A page cache miss was worse than its own delay. It ran on the connection's goroutine, and in an ordinary system call, from which a busy Go runtime takes the processor only after up to 20 ms. A client's read now moves to its own goroutine. io_uring would avoid the thread switch, but container runtimes often refuse it. The effect on latency was not measured.

`0980ba4` also released the processor before each miss, through `go:linkname` to the runtime's `entersyscallblock`. It was removed. The call is correct in Go 1.26.8, but the runtime promises only its signature: a stack growth or an instrumented call before `exitsyscall` aborts the process, and no compiler check covers that. It also forces a thread switch for each miss, however short, and no gain had been measured. It may be worth timing on a node with one processor and a slow disk.

`FADV_RANDOM` cut the bytes per miss from 7.9–10.1 to 4.6–6.1 KB with no clear change in CPU time. It would disable the read-ahead of scans, and was not kept.

Each erasure still reads its item to check the key (2.9% of a node's CPU time). Avoiding that needs the owner in the index or the record, which is a format change.
