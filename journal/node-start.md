# The start and memory of a large node

A full node should serve 5 s after a start, in 350 MiB, and one with 10 times the records after 20 s, in 2 GiB. They took 12 s and 136 s, on one core. [The benchmarks](earlier-benchmarks.md) have today's figures.

## Changes

`BenchmarkStart` on 4 cores at load averages of 110 to 165, with a cold cache. These are single runs, so differences under 20% mean little.

|Change|Phase|CPU-s before|After|
|-|-|-|-|
|Build the index one bucket at a time, as in [66d0846](not-shipped/node-size.md)|`store.Open`|2.2|1.2 to 1.4|
|Apply at most 2 million changes at once, or a quarter of the index, to bound the peak|`store.Open`|1.4|1.9|
|Scans read the index under a lock of their own|`replica.Open`|10.9|9.4 to 9.9|
|Each worker indexes 64 commits of one range at once|`replica.Open`|9.9|8.3 to 8.8|
|Keyed sums over 16 items, instead of a record read for each|Item scan|11.2|3.6 to 4.5|

Elapsed time until serving fell from 7.3 s to about 4.7. A heap growth of 36 MiB instead of 20%, with 4 workers instead of 6, lowered the peak from 309 to 272 MiB. Products without division halved the hash of a catch-up, from 8.9 to 4.6 ns for each record.

The dense node took 117 CPU-s on those busy cores, and misses 20 s. Each record is read, decrypted, decoded and hashed twice, and causes 3 cache misses; the profile is flat. Only the first two options below would gain much.

## Not built

|Option|Why|
|-|-|
|A checkpoint of the digests|After a crash it needs the previous value of each key that changed since, and a wrong digest hides a record from a catch-up|
|The digest's inputs in each summary entry|About 40 B for each record, or 1 GB on a dense node|
|A fingerprint for each item, as in 66d0846|165 MB on a dense node. The sums take 9 MB|
|Shorter headers and summaries|12 B for each value, or 3% of the live bytes, for a second segment format. The target of 1.8 GB is missed by 2%, and by 11% once records have 4 decisions|
|Collecting the records of destroyed paths|A voter without the record would accept an older state from a restored disk, and version numbers would restart. [Sizing](../docs/sizing.md#nodes) states their cost|
