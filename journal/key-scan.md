# Key scans at 400 million secrets

## Problem

`rebuild` asked each node for a whole key range, and a node refused more than 50,000 keys. Above 51 million secrets it restored nothing, and reported the refusing groups as unavailable. Refresh and rebalance had their own pages, which ended only at bucket boundaries. At 400 million secrets a key range has 390,000 keys, a bucket 6,100, and a node 27 million records and 18.7 million items.

## Pages

The options were compared by reasoning. Only the last was built.

|Option|Verdict|
|-|-|
|Start `rebuild` with one bucket|Works at 400 million, and fails again at 3 billion. A slow disk still exceeds the call's timeout|
|An iterator on the node|Needs sessions, and ends with each restart|
|**A position in the key space as the cursor**|Chosen. The node sorts one bucket, and stops at any key after 4,096 reads, 512 KiB or 1 s|

`rebuild` compares 40 nodes' entries of each key, so their pages must cover the same keys.

|Option|Verdict|
|-|-|
|Buffer each node's pages, and merge them|Nodes of later key ranges would hold a page for hours: stale entries, and 600 pages in memory|
|End each window at the shortest page|One slow or lying node sets the speed of the scan|
|**End it at the fourth shortest, and let the others fetch up to 64 more pages**|Chosen|

## What else broke

Tests reach the density with synthetic keys in one key range or bucket (`replicatest.OpenDense`), and long durations with a simulated clock. Most faults were in assumptions about time, not in sizes.

|Fault|Change|
|-|-|
|A `rebuild` pass dropped a node for good after one failure. Four restarts in one group, hours apart, made it "unavailable"|A node is omitted for 8 times as long as its failure took|
|`rebuild` needed one scan of all keys without any incomplete stripe, and `rebalance` one without any copy in progress|Later passes scan only the key ranges that had work|
|`rebalance` stalled if a group inherited for over 10 minutes, and named that group|Each newly merged bucket is progress. A count of records would also grow in a true stall, with the users' writes|
|`rebalance` stalled if its exhaustive scan found more keys than the quick one, although it moved them|The two are judged separately, and a moved stripe is progress|
|A catch-up reply held a whole bucket: 8.8 MB with 512-byte paths and 40 decisions, above the 8 MiB frame|It ends inside a bucket at 1 MiB|
|`refresh` scanned all keys for each 10 minutes of work|A batch lasts at least 4 times the scan before it|
|Each 32,768 deletes rewrote the whole path index|The threshold is at least 1/128 of the index|

## One node at full size

Measured once, in CPU time on a shared 32-core machine, with the structures alone.

|Structure|Result|
|-|-|
|Store index, 26.6 million records in 68 key ranges and 18.7 million items|1,352 MiB. Listing a bucket holds the store's lock for 0.37 ms, and a resize for 2.3 ms|
|Path index, 27 million paths|53 s to load, 14 MiB, 0.4 ms for a page of 4,096. A full merge takes 6.7 s: 200 µs for each delete before the change, and by calculation 32 µs after it|

`recover` has no page or count limit. It keeps that store index for each open directory, so 8 full disks need about 11 GiB, and it reads every item unless it has `--write-id`.
