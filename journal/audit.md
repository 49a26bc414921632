# Auditing the message logs

## Problem

An auditor must be convinced that no node, group or site could derive a secret, from logs that a fault campaign wipes, replaces and rolls back. Three decisions mattered: what counts as knowledge, what an absent log means, and how to stay within memory.

## Knowledge

Counting items by message type was rejected without being built: an unmasked repair has the same types as a masked one. The audit eliminates masks instead (`sharing.ComputeSpan`), for each node incarnation, group and site, and a set knows every mask that one of its nodes shares.

- Rank alone is not enough. A rebuild with the Lagrange weights at 0 gives a node rank 1 and the secret, so membership of the secret is a separate test. It is a seeded case.
- Spans are computed per write, which is valid only if no mask occurs in two writes. Masks are therefore a second key space in the same shards, and a reused mask lowers the span claims to `gap`.
- Writes have few distinct matrices, so eliminations are cached by matrix. In a profile of the benchmark, all span work was 2.0 s of 31 s.

**Wrong guess.** The sender of an item does not know the receiver's incarnation, and the first version assigned every send by its time. A test with a replaced node then found a second slot that did not exist, because a block's time is later than its records. Now each receipt absorbs one send, and only the remaining sends are assigned by time.

## Absent logs

A crash and a truncation leave the same bytes, as do a lost disk and `rm`. A node cannot testify either: after both it finds an empty directory. So the distinction is an operator's signed statement, which names the surviving ends and cannot excuse a later deletion.

The first version let any later declaration of loss excuse any receipt without a send, even where the sender's log for that time survived. It also reported `proved` for a declared loss that no other log pointed to. Both were found by reading, and have tests.

What does a campaign need? On the logs of one run (5 loopback sites, `--rate 100 --duration 60s --interval 2s --keys 200 --seed 2`; 31 faults, 8 of which destroyed a disk):

|Logs of the destroyed disks|Result|
|-|-|
|All archived|All 9 claims proved|
|One deleted|`log_integrity` and `matching` violated|
|That one declared lost|All 9 reconstructed; exit code 0|
|All 8 deleted and declared|All 9 `gap`|

The last row is correct. Each unarchived log reaches back to the start of the cluster, so all gaps overlap, and two nodes in two sites could have exchanged anything. Only an exchange inside one site is bounded without its logs.

Losing just an unarchived tail was considered and not built. This campaign wiped nodes of two sites in the same instant (`wipe rack:4/8`, `wipe node:0/0/8`), so any tail would have left `secrecy` a gap. The local cluster therefore archives the whole log after the kill. That models a log on separate storage, and not a periodic copy. A deployment with periodic copies gets a proof through single losses, and a reported gap when disks in two sites die within about a minute plus the copy interval.

## Memory and speed

Phase 1 writes facts to shard files, and phase 2 sorts one shard at a time.

|Option|Observation|
|-|-|
|256 shard files, created eagerly; an oversized shard reread once per 32 MiB|Creating the files was 6.7 s of 24.6 s of CPU in the tests. Rereading is quadratic|
|32 files, created on demand; an oversized shard divided on disk, recursively (chosen)|The tests' CPU time fell from 26.7 s to 18.5 s, on a loaded machine|

On an idle 32-core EPYC, real campaign logs are audited at 17 to 20 million records a second, and at 3.9 to 4.3 million with one processor. Most records are messages without material. Logs of only items reach 2.9 to 3.2 million, and logs of only repairs 0.60 to 0.61 million, which is below the target of 1 million: a contribution yields 3 facts and a SHA-256 of its spec, and that benchmark has only 4 busy chains.

### Logs of only repairs

The target's chain has 4 of a repair's 7 records and yielded 10 of its 19 facts, on one processor. The machine was shared and heavily loaded, so only neighbouring runs compare. Million records a second:

|Change|Before|After|
|-|-|-|
|Derive mask facts from matched contributions, in the parallel phase: 13 facts, 4 of them from the target's chain|0.49|0.65|
|Pool the codec's cursor|0.65|0.84|
|Size buffers in advance, reuse the last spec digest, and decode by position; with the rows above, 3 alternating runs|0.69, 0.54, 0.56|0.76, 1.01, 0.68|
|Encode contributions on a second processor, alternating|0.65, 0.52, 0.38|0.71, 0.55, 0.49|
|All, alternating|0.30, 0.75, 0.72|0.74, 1.29, 1.14|

The saved state no longer holds mask facts, because it holds the contributions from which they derive.

### Client logs

Linking and replicating client chains was not built. A send matters only if a node received it, the node's receipt is replicated, and a receipt without a send already fails `matching`. Linking would also need one directory per client process.

No default can keep a full log disk from stopping writes: deleting unaudited segments makes every later audit a gap, and sending without a record breaks the log's guarantee. The writer now warns at each rotation below 10% of available space.

The saved state reduces a matched item to its holder, but keeps contributions whole. With mask facts, that was 20 MB for 107 MB of logs with one repair per write. It never drops a write, because the logs do not show when the last copy of a write is erased, and each run rewrites it. That is the limit for a long history.

## A delta for a replaced spare

A delta counted as the item of both writes. If it reached the replacement of a spare, and repair later gave that machine another slot, `one_slot_per_node` failed although the machine could derive one item.

|Option|Result|
|-|-|
|Ignore a delta whose receiver lacks the item|Unsound: with the new item, the receiver derives the previous one|
|The node logs whether it had the item|A send without a receipt has no such record, and it changes the log format|
|Join two short lists after all writes|Chosen: nodes with a stray delta, and replacements with a delta and other material of one write. Joining by key, not write, covers chains of refreshes|

A delta for a node whose predecessor did not hold the item is still a violation, so the seeded cases are unchanged. With saved state, a client's store of an item merges with an earlier delta of the same slot and is not seen as other material; no client sends an item of a refresh.
