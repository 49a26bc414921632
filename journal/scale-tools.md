# Load generation and audit on many machines

## Problem

One process cannot generate the full-size load, and 150 GB of logs fit on no single test machine. `bench` also kept a cumulative weight per secret and two map entries per value seen, and `audit` read all logs from one file system.

## Load

|Question|Choice|Rejected, without measurement|
|-|-|-|
|Merging percentiles|Each generator streams every request to a file|Histograms per second: they cannot select the reads of a damaged group, or check answers|
|Staleness between generators|Offline, with a clock margin|A shared table of versions, whose round trips would delay the measured requests|
|Zipf over 40 million keys|Rejection-inversion, in constant memory|The table, 320 MB per generator|
|Resuming a preload|Each shard saves the lowest index in flight every 10 s|Batches with a barrier, which idle the workers at each slowest write|
|Timing a repair|Overlapping polls, dated at their start|Sequential polls: each waits up to 3 s for silent nodes|

The shards interleave their indexes, so the least of their checkpoints is the size of a complete data set, and a preload can stop early.

## Audit

The phases of the audit already communicated through files of facts, so the distributed form cuts between them. One machine derives the mask facts from matched contributions, which halves them but would need a second exchange between machines. An extract writes them at both ends of a contribution instead.

Every audit test without a saved state or a path also runs the three steps, and requires equal statuses and counts. That comparison caught the first version, which wrote no mask facts and so proved `unique_masks` for a reused mask.

## Growth

The calculation for 6,000 nodes builds a real cluster map. It found that the map was limited to 512 groups, or 5,120 nodes. The limit only sizes a client's table of 16 bytes per node, and is now 1,024.
