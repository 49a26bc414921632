# Incremental backups

## Problem

An export of 40 million secrets took hours in one process and could not resume, so a restore lost up to a day. An increment must include deletions, cost in proportion to the changes and miss none, although clocks are wrong, nodes are rolled back or replaced, key ranges move, and one member of each group lies. The exporting host has only the public key, so it cannot read the previous backup.

## Finding the changes

The options were compared by argument. Only the last was built.

|Option|Cost to a write|Why not|
|-|-|-|
|Ballots above a time, with a margin|None|A ballot can be 7 days ahead, and a paused writer can commit an old one. No margin is safe. A cluster-wide fence would make it safe, and would change the write path|
|A change log on each node, with a cursor|An append on 40 nodes|A restart, a replaced disk or a move ends a cursor, and 30 nodes die each day. It needs the full comparison as its fallback, so there would be two mechanisms, and the rare one would be the untested one|
|Only the digests of sections, in the backup|None|8 MB instead of 320 MB, but one change exports the 38 secrets of its section. At the design load 97% of the sections change in 15 minutes|
|A hash of each path's content, in an index|None|Skips refreshes, but nodes would read every record each time, and each new field of the register would have to be remembered there|
|**A hash of each path's committed ballot, in an index**|None|Chosen|

Nodes already keep those hashes in memory for the salted digests of a catch-up. So every increment is the full comparison, and there is no fallback to get wrong. Retained versions and settings landed during this work, and were detected without a change.

The invariant is that a hash in the index names a ballot that was committed before a read whose result is in the chain. `model/increment.pml` verifies it in 524,300 states, and its 5 seeded bugs fail. Two of them are not obvious:

- A liar sees the prepare of a write, and reports that ballot as committed. The export reads the old value, and the next increment would skip the write forever. A hash therefore needs two witnesses, while a path needs only one report.
- A read can return a write before any node has its commit, so nodes also name their unfinished proposals.

The costs that remain:

- The index is not proportional to the changes: 8 bytes a path, written anew each time. Deltas would make an export depend on every earlier index. An increment without changes took 0.26 MB at 10,000 secrets and 0.68 MB at 50,000.
- A hash names only its section, so a node reads up to 38 records for a change at 40 million. At 2.1 to 2.4 µs a key (`BenchmarkCompareCommits`, store in memory), 8 nodes and nearly all sections, that is about 700 core-seconds, or 1.2 s a node. More key bits in the hash would remove it and weaken the catch-up's digest, so it stays.
- A refresh or a move exports its secret again.
- A path without any record is no change. Tombstones are never collected, so that happens only if a cluster loses data, and the chain then rightly keeps the secret. Whoever adds a collection must make a segment with a vanished hash a full one.

## Files

An age stream cannot be continued without its key, so a resumable backup has several files. Each of 64 segments names its own predecessor. Shards then need no shared manifest, a resumed export checks which files exist, and a restore merges one segment at a time, newest file first, and writes each secret once. The single file stays for pipes, prefixes and damaged clusters.

A first plan skipped incomplete directories with a warning. A lost file of the newest backup would then restore an older state with exit code 0, so every incomplete directory is refused, and the schedule stages outside the chain.

A restore uses the import's ordered pipeline under the bulk throttle, not `bulk.Run`. A checkpoint proves nothing about a cluster that was wiped since, and the import's state already guards later puts.

## Destroyed secrets

Tombstones alone miss a destroy that a put follows within one interval. The register therefore keeps its highest destroyed version, and a restore compares versions, not times. A lower version counts as destroyed unless it is still retained: a wrongly omitted secret is named and `--restore-destroyed` brings it back, while a wrongly restored one cannot be taken back.

Backups hold the latest version and the path's settings. Retained versions would triple their size and need the right `history`, and the chain has the earlier states.

## Measurements

`scripts/backup-benchmark`, once for each size, with the command and 40 nodes on 3 cores of a machine at a load average of 90 to 230. The cluster's CPU time includes about one idle core. [The earlier figures](earlier-benchmarks.md#import-and-export) have the table.

The first run failed in a way that was not expected. With the bulk throttle's default of 2 ms, the import fell to **35 secrets a second** without any client, against 346 without it: the machine's own scheduling delays exceeded the limit. A backup that yields can miss its interval, so imports and exports yield only on request. The throttle has since learned to ignore delays that it does not cause; that was not measured here.

The worst gap to the targets was the restore: 128 secrets in progress, at 185 ms each, take 16 hours. CPU time is not the limit, and a restore is one put and two reads, so the fix is `--shard` and a higher `--concurrency`. The default stays, because 11,000 puts a second are nearly three times the design load of a live cluster. No run has had delays between sites or more than one host.

## Key shares

`klauspost/reedsolomon` with the key and random strings as data, and only parity as shares, is a perfect threshold scheme without new field arithmetic. An independent computation in Python agreed with the formula in the manual. Nested age encryption needs a layer for each subset of holders, and would change the backups.

## A damaged secret in Vault

`sys/health` answers while Vault's storage fails, so it cannot tell an outage from damage. The import repeats its last successful read instead, between two failures of the path.
