# Repair of retained versions

## Problem

Repair, returns, renewal and the index of retired holders all took a key for one write. With retained versions a key has up to 11.
The latest ones must keep their repair time, and a lost old version must block nothing.

## Options

Only the chosen ones were built.

|Question|Option|Why not|
|-|-|-|
|Unit of the queue|The key, with one finding merged over its writes|One failing old write sets the backoff and the counts of the latest, and no order between keys puts latest ones first|
||Every write by its ID|A scrub and a commit notice know only the key, and a scan would read each record before it could queue anything|
||**A write, where a zero ID means "the latest, and then the others"**||
|Retained writes in a scan|Queue them as the scan finds them|36 MB for 3 versions on a full node, and each needs a whole inventory, because only the scan has the survey|
||A second cursor|It lists and hashes all keys again, also where nothing is retained|
||**The scan keeps the keys that have some, 17 bytes each, and inspects those last**||
|Renewal|The lowest margin of a key|A lost old version would hide the latest for ever|
||**A key at each level that it has, and one write in each listing, in turn**||

- A return is queued under its write ID, because a put may replace that write while it waits.
- One dealer call refreshes all due writes of a path in turn. Concurrent calls would contend for one register.
- The default budget follows the bytes of a node. Three versions would have tripled the rate of items, to 3 of a node's 4
  processors. It now follows the latest versions, and the retained ones take longer.

## What failed

My unit and cluster tests passed, and so did 42 seeds. The first run of `bench-repair --versions 3` then left 645 of 20,735 items
unrepaired in a healthy group. An epoch usually has two scans. The second omits a key that is in a step, and the first had been
dropped with its list of keys. The next scan, 30 minutes later, would have found them. An omitted key now queues its retained writes
(`TestKeyThatAScanOmitsGetsItsRetainedWritesQueued`). The benchmark saw it because it counts the stored items, and does not believe `status`.

## Tombstones

A destroyed path keeps its record on 40 nodes. I did not collect it:

- A reused version number would let an old check-and-set succeed, and a node with an old disk would bring the secret's record back.
  Both need a floor for each key range that every ballot checks, which is a change of the register's protocol.
- Incremental backups find deletions by comparing committed ballots, and a restore reads the highest destroyed version.

The cost is bounded instead (`sizing.TestTombstoneSizeDoesNotGrowWithTheNumberOfPuts`). The manual had said 350 B for any history. It is
330 to 1,070 B, and up to 44 KB if puts flooded the path in its last 3 s, because only a later command evicts their decisions.
