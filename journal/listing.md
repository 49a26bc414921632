# Listing paths that are stored by hash

## Problem

A full node has 2.67M records, keyed by a salted hash, with the path inside the encrypted value. A page must be in byte order, complete, and cheap; the node can spend about 60 MiB, which is 23 B a path. All numbers are from 16 vCPUs shared with other work, at a load average of 35 to 85.

## The node's index

|Option|Result|
|-|-|
|Scan all records for each page|A pass over 2.67M records in disk order, with sorting, takes 7.8 s. Not built as a design.|
|Sorted, prefix-compressed paths in memory|2.67M paths of the form `accounts/<32 hex digits>/recovery` encode to 101 MiB (`runs-MiB` of `BenchmarkCreate`). Sequential names would fit; the users' names decide. Not built as a design.|
|Sorted key IDs in memory|43 MB before slack, and one store read per listed path on each of 8 nodes. Rejected by argument.|
|A durable index in the store|It must stay consistent with the records through crashes, rollbacks and scrubs, and adds writes to each commit. Rejected by argument.|
|**A merge tree in nameless files under a key in memory** (chosen)|3.0 MiB of heap, 0.40 ms per 1,000 paths, 0.4–0.7 µs per created secret. It has no format and no recovery. The cost is the 7.8 s load after each start, during which other members answer.|

The first loader (f88620d) read each record with `Get`. Its replacement visits the store in disk order, which has a trap: the visit may skip a record that is rewritten meanwhile, and an overwrite does not change a path's presence, so nothing would have reported it. That would have dropped exactly the busy paths from one node's index. During a load, every change is now reported (`TestLoadPresencesMissesNoRewrittenRecord`).

## Completeness

Asking one member per group is 8 times cheaper, but a member can miss a write and a lost commit notice leaves only an accepted proposal. A read quorum of every range, with accepted proposals included, intersects every acknowledged write.

Ballots in the index would decide disagreements in one round, but every overwrite would then update it. The index holds three states instead, and a second round fetches ballots for the disputed paths only. A full read for each of those was rejected because it combines the secret, and because with many groups nearly every subdirectory is disputed: each group represents it by a different first path.

With 60 groups in one process and 4M paths: 216 calls per page of 10,000 and 123,000 paths/s; 68,000/s when each entry is a subdirectory.

## What the tests found

- The randomized test crashed the first version: a probe that had lost to a hedge still read a slice that the lister had compacted.
- Three seeded bugs (a scan without accepted puts, without accepted deletes, a probe without accepted proposals) each make that test's comparison fail.

## Effect on reads

Three alternating runs at 500 operations/s on 50 nodes with 200,000 paths, without and with two recursive listings in a loop: read p99 5.5 / 12.4, 11.5 / 12.4 and 6.7 / 6.8 ms. The other work on the machine varies by as much.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Protocol

1. **Scan** (message type 64). The client asks 4 members in each of 2 groups for the next entries. Two of those in one group have accepted each acknowledged write, so the union of the replies contains every path. A reply names its map version and the key ranges for which it counts. A node that fails, or is silent for 300 ms plus 4 round trips, is replaced by another. One whose reply left the page incomplete is asked last in the next scan.
2. A path that a whole quorum reports as committed is listed.
3. **Probe** (type 65). For any other path, the client asks a quorum for the highest committed and the highest accepted ballot. If two members of a group report that commit, and no ballot at or above it disagrees on the secret, that decides it.
4. Otherwise the client reads the path.

`Client.ScanPaths` stops after step 1, for `export --skip-unreadable` and the rotation of the writer key, which read each path anyway. It can include soft-deleted paths, and for `rollback` also erased ones. If a key range has no quorum, it asks all remaining members, waits up to 4 s, and reports the range as missing.

A node represents a subdirectory by its first path, and skips the rest. If that path proves deleted, the client lists the subdirectory for another.

A node serves one listing request at a time, on its background connection, visits at most 16,384 entries for it, and then pauses for as long as the request took. Listings thus use at most half a core.
