# Which backup a restore takes

## Problem

A restore selected one whole backup, by the end of its last segment on the exporting host's clock. Model testers got stale secrets with exit code 0 from a full backup that overlapped increments (55 to 75 of 200), and from one run under a fast clock.

## Unit

A file has every write that was acknowledged before it started, so each segment takes the file that started last. `--as-of` also applies to each file: applied to whole backups, it gave each shard another answer.

## Time

|Option|Result|
|-|-|
|Refuse a time in the future|Misses a slow clock, and a fast one once its date has passed. Kept as a second guard, for format 3|
|Merge all chains by each path's revision|Needs no clock, but revisions of two incarnations have no order, and format 3 has none|
|A counter in the cluster|`export` has only the right to read, and a wipe resets it|
|The highest ballot of a segment|A client's clock sets it|
|**The median of the host's clock and each answering site's median**|Chosen. The digest request already reaches a read quorum|

A read quorum has only two sites, so the host is the third vote. A node's offset counts only as far as the round trip proves it, so right clocks leave the host's time unchanged. If the host and one of only two answering sites share a wrong time source, they decide; then only the second guard remains. A full backup of format 3 from a slow clock shows only in [its records](bugs/restore-misorders-chains.md).

## Other chains

A wipe breaks the assumption that a path without a record is unchanged or absent.

- A file of another chain that started after a link had finished comes before that link. The first plan ordered them by their starts alone. That is wrong for overlapping files: the earlier start can have the later read, whose commit the next increment then knows and omits.
- A secret that only a chain before the selected full backup has is named, not restored. Restoring it would match the increments, but the backup with its destroy may have expired in between, and a restore creates no record for a destroyed path.
