# Erasing items in place

Compaction was the only way in which bytes left a disk. One timer, an hour, therefore set two costs against each other:

- Dead disks determined an expected 13 to 95 secrets a year (`retirement.TestExposureBoundsOfTheThreatModel`). That grows with the fifth power of the time from the third death to the erasure.
- Every store was rewritten each hour: 1 TB a day on a node of 400 million secrets.

## Options

Only the chosen one was built. The bytes are calculated for a node's share of the design load, 197 obsolete items a second, and 18.7 million stored items.

|Option|GB a day for erasure|Why not|
|-|-|-|
|Hourly rewrite|1,000, or 430 with compact items|The exposure|
|Rewrite every 5 minutes|5,200||
|A key for each item in a dense file; overwrite the key|70|I expected 256 keys to share a page write. But 4,000 random keys in 20 s hit 73,000 pages, so hardly any do. It also needs 300 MB of memory, or a second disk read for each item|
|A tree of keys, rewritten by path into a log|About 10|The same memory, a key schedule for each read, and one damaged page loses all items below it|
|Erase promptly only after a refresh|4|Overwritten versions with 2 retired holders would still give about 1 secret a year if they stayed for an hour. [A variant](#two-delays) was needed after all|
|**Overwrite the ciphertext**|80: 1.15 pages each||

The cost follows the write rate, and no longer the size of the store. No format changes: a store of an earlier release is erased at its first start.

|Refresh after the third death|Secrets a year, before|After|
|-|-|-|
|20 minutes|53|0.06|
|30 minutes|95|0.45|

What remains is the time of the refresh, so a delay below 20 s would gain nothing.

## Hazards

- **Zeros were the obvious filler, and would lose data.** A scan takes a valid header with a value of zeros in the last commit for a torn write, and drops the acknowledged records after it. The filler is `e5`, which no torn write produces.
- A torn erasure can leave fewer than 16 such bytes. The summary is therefore synced first, so that no scan follows that power loss. Without this, `TestCrashDuringErasureDamagesNoOtherValue` fails, but only since its value ends 6 bytes into a sector: my first size passed.
- The eraser never syncs the active segment. Linux reports a write error once for each descriptor, so it could take the error that the next commit must see.
- No durable mark says what is erased. Compaction moves records below any such position, so a start instead reads each obsolete item again.

## Cost

At its garbage limit of 17%, a store of 4.5 million records copied 3,208 B for each write (`BenchmarkOverwrite`, one run of 5 million). At a node's 267 writes a second that is 74 GB a day, and about 154 with the erasures, against 1,000.

- Each overwritten item costs a random page write. That is 200 a second on a node's own disk, but 22,000 where 120 nodes share one at 800 puts a second.
- My first version erased a segment's items in one burst, at a time derived from its number. Nodes that start together have the same numbers, so all would write at once. The eraser now spreads its queue evenly until the earliest deadline (`TestErasuresAreSpreadEvenlyUntilTheirDeadline`).

## Two delays

I had judged those page writes cheap from a node's own disk. A helper then saw the writes of `rack-loss-benchmark` slow down after 15 s of load. I switched the eraser at run time in one cluster: 120 nodes, 100,000 secrets, 4,800 operations a second, on an idle 32-core machine. Each figure is the median of the seconds' p99 in a window of 9 s, from the two runs with under 1 core of steal time. (In the third, with 2 to 6 cores, writes went from 328–418 to 684–1,272 ms.)

|Eraser|Read p99, ms|Write p99, ms|Disk, MB/s|
|-|-|-|-|
|Off|53–65|291–347|204–258|
|On|66–83|458–505|230–282|
|One write across gaps of up to 24 KiB|58–71|378–455|325–374|

Nearly all of those items were replaced by a put, where no death is being answered. They now get 10 minutes, in which a small store compacts them; a refresh or destroy keeps 20 s. One such node's writes, emulated for 20 virtual minutes, made 86,454 erasure writes in the last 10 with one delay, and 9 with two. A full node compacts too rarely to gain much. **The cluster was not measured again with this change**, and a run shorter than 5 minutes sees no deferred erasure at all.

The cost is up to 0.05 secrets a year: a put replaces 12% of the writes that await their refresh for 20 minutes, and their window is then at most that of the 30-minute row.

## Independent test

A model tester found no loss and no stale read. All but the last row predate the second delay.

|Test|Result|
|-|-|
|The crash model, now also requiring that no obsolete value stays and none counts as damage; 600 new seeds, and 60 under the race detector|Passed. Two exceptions: a completely full disk postpones erasure, and the truncation of a torn tail is not synced|
|Cached and batched reads beside commits, erasure after 5 ms, scrubs and scans, under the race detector|42,261 reads, none stale or wrong|
|`retired-disks-recover-secrets`|0 of 1,000 secrets after 20 deaths|
|40 nodes of 3cb27eb with a dead rack, upgraded; 2 more racks and a site killed under writes; all killed; `recover --all`|1,501 recovered, none failed; no wrong answer or damage report; audit PROVED|
