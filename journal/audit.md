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

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### Spans

A payload is a coefficient times an item, plus masks, and an item is a linear form in the 8 coefficients of the sharing polynomial. For a compact item the proof is about its key columns, and the ciphertext counts as public. A set of nodes knows every payload that was sent to one of them, with or without a receipt; the item behind every payload that one sent; every sum that one stored; and every mask that one shares.

Gaussian elimination over GF(2^16) removes the unknown masks. The secret is tested apart from the rank, because it can be in a span of rank 1. Message types play no part. A correct cluster has the worst ranks 1, 4 and 4, of 8.

A delta of a refresh counts as its slot's item in both writes. A replacement that receives the delta without the item counts as knowing the previous item only if it also received other material of some refreshed write of the key.

### Masks

A spec names one write, so all uses of a mask meet in the evaluation of that write, and the state has no record of any mask. The logged checksums show a defect in their derivation:

|Defect|Evidence|
|-|-|
|The masks are those of another sum, however old|The digest of the transcript's spec is not that of the contribution's|
|The masks do not depend on the transcript|Equal mask sums among the last 4,096 or so of one log and round|
|Two pairs have one mask|The mask sums of an incomplete sum are linearly dependent|
|A helper sends a second payload under the same masks|Another form or digest. The state keeps 8 to 21 bits of each digest of an item's last sum|

A contribution is **regular** if its ends, item, coefficient and masks are those that a valid spec prescribes. Regular contributions give their target at most the item of the spec. Once a complete sum has given it that item, the state drops them; those of further sums for the same target and item are evaluated, but need no counterpart once the state has dropped those of a second sum. An irregular contribution to a write with such a sum is at least a gap. Logs before format 5 have no digest of the transcript, so the first row starts with the upgrade, and is an assumption before it.

### Coverage

From the addition of its group to the removal, a node is in one of three states at each time:

|State|Evidence|
|-|-|
|Logged|A chain covers the time|
|Stopped|The next chain **links** to the previous one, by naming its last block, and no statement revokes that link. The first chain of a node links to nothing|
|Unknown|The default. A seal or a `--stopped` statement fixes the end of one chain, and excludes no later life|

Nodes exchange material only with a member of an active epoch, which has 7 members. While at most 6 members of a group are unknown, each of its epochs is therefore in some log, and the audit requires the logs of that epoch's members. From 7 on, the group can have run an epoch that no log names:

|Of those members|Result|
|-|-|
|Fewer than 7 are declared lost, replaced, excluded from the epoch or removed|The proof ends there, and lists the others as `awaited`. It continues when they return with linked chains, so an outage of sites that lose no disk ends proved. Until then the state drops no later write|
|7 or more are|A gap, until the group's next epoch or its removal|

The map has no time of a removal. The audit takes it from the logs of two members, or else from the first round that has that map. Stop the nodes of a drained group only after `rebalance` has finished.

### Ended and lost logs

A chain that stops without a seal looks like a truncated one, and a node cannot excuse its own log.

|Evidence|Result|
|-|-|
|The node closed the chain, its next life names that end, or an operator declared it `--stopped`|The chain is complete|
|An operator declared it `--lost`, as `node replace` does; with a saved state, also the certificate of a later incarnation|Reconstructed|
|Without a saved state: only the certificate of a later incarnation|A gap until a declaration|
|With a saved state: two logs show an active epoch without the node, or the map removed its group|Reconstructed, and listed as `overdue` until the log or a declaration arrives|
|None, and the log only ends early|The proof waits at that time, and lists the log as `awaited`. Before `--until`, a gap|
|Other logs show a later life, by its announcement, an epoch or a message over 5 s after the end of the last chain or its declaration|The proof waits. If the last chain ends before `--until`, a gap until the later log arrives. A collector that has proved past that end reports the gap within one time margin. A receiver whose clock is over 5 s ahead has the same effect, until the node restarts, is excluded or is declared|
|A peer logged the announcement of a life that has no segment, and a later life has one|A gap until it is declared `--lost`. A node that runs from its start to its stop with a full or unreadable log causes this|
|The log is damaged after its last checkpoint, or a peer logs one of its checkpoints over one margin after its loss was declared|A gap until the next `--lost`|
|The group is unpublished or removed, no round saw it published, and no log shows material of it or a reply to it|Its logs are audited, but not required|
|None, and an earlier part is missing or damaged. Without a saved state, also a tail that another log or a statement names|A violation of `log_integrity`, and a gap in the other claims; a collector first waits for one time margin|

#### Statements

```sh
sharevault audit declare --node 3/7 --stopped   # the process has ended, and the log is complete
sharevault audit declare --node 3/7 --lost      # whatever is absent was lost with a disk
sharevault audit declare --node 3/7 --lost --since 2027-01-07T14:00:00Z   # and nothing before this time
sharevault audit declare --client gateway-2 --lost
sharevault audit declare --operator alice --lost
```

The command needs an operator certificate. A statement names the ends of the segments in `--logs` or `--dir`, so it excuses no later deletion of them. Without collectors, give it and `node replace` every surviving segment of the subject. If they find no segment of any process, an audit without a saved state has a gap until you repeat the declaration with its `--logs`.

A restored disk has valid links, so a loss revokes those in its period. **Declare each restored node `--lost`, with the time of the copy as `--since`.** Without that flag, the period starts with the last chain that visibly lacks its end (its successor does not link to it, or it is the last one and is not closed), or else with the node's first. A saved state keeps the periods of each node's last 16 statements that it has pruned. If a site that was declared lost continues its logs, its earlier restarts thus become gaps. To end them, repeat the statements with a `--since` just before the supposed loss.

#### Overlapping losses

With a saved state, a client that falls silent explains the receipts within one margin of its last block. Any other receipt without a client's send fails `matching` until the log arrives or is declared lost. That is a gap in every claim but `log_integrity`, because another process of the client may have sent it. So is a node's material of a write that has only recovered receipts and no send: restored disks log the same for a dropped write, so only the client's log ends that gap, unless the state may have dropped that write: because it has dropped one of that time or later without its sends, or may have read that log before.

Both ends log each exchange, and a witness also logs each one between nodes of different groups:

|Logs lost together|`secrecy`, `one_stripe_per_site`|Other claims|
|-|-|-|
|At most one node of each group, such as a rack or nodes in different sites; or only clients|`reconstructed`|`reconstructed`|
|Two members of a group in one active epoch, or 7 unknown ones, up to a whole site|`reconstructed`|`gap`|
|Those and a node of another site; or a client and a node that is still in an epoch|`gap`|`gap`|

The second row uses epochs, not clocks; its gap ends with the group's next active epoch or its removal. In the third, losses within one margin count as simultaneous, unless each surviving log of the later loss has the announcement of an epoch that ended the earlier one. If the two members were lost first, that record must precede the end of its log by 5 s. Without a saved state, a client's gap reaches from the start of time to its statement.

### Incremental audits

A round reads the new blocks of each log, open segments included, and evaluates them with the saved records of the same writes. It commits atomically, publishes a snapshot of hard links for `sharevault audit`, and then prunes. A crash loses at most one round, and a corrupt block of the state fails all later ones. The state is not signed, and nothing can recreate it: run two collectors.

|State|Kept until|
|-|-|
|For each write, who knows each item, 4 bytes of its digest, 25 bytes for each item that a sum restored, and the unmatched facts|No group has 3 unerased items, and the logs of all holders reach one margin past its last record. A holder whose tail is lost must have returned or been replaced|
|The item of a replaced incarnation|Its lives are dropped, and a later incarnation of the node has that item. Further material of it is then a gap|
|Chains, epochs, gaps|The last 3 lives of each node, 16 epochs of each group and 200 gaps; their findings stay|

Each round also examines 4 saved records for each write that it finds created or erased, and drops the obsolete ones. `--path` scans the whole state; it shows no reads or repair terms of earlier rounds, and no dropped write.

Logs of format 1 have no erasures, so the writes that were erased before an upgrade stay in the state. They have no witnesses either. Logs before format 3 have no announcements, key classes or sequence numbers, so the checks that use those start with the upgrade. A loss statement of an earlier release counts even if its signer saw no log. Logs before format 4 record no removal: if a drained group of that time stopped before a round had its removal, use a saved state and `--since`. A state of format 1 to 5 is converted by the first round.

#### Cost

    go test ./internal/audit -timeout 0 -run '^$' -bench DesignLoad -benchtime 1x -audit.seconds 15 -audit.writes 20000000 -audit.load 5 -audit.partition 1/4

The benchmark writes the logs of 600 nodes and 12 gateways, with 20,000 reads, 4,000 uniform overwrites and 150 refreshes a second, times `-audit.load`. It then repairs items and rebuilds stripes. Each row is one run on 3 vCPUs of an oversubscribed AMD EPYC guest, with the state in memory. CPU time is that of one collector's audit with its compactions, without the reception of the logs.

|Live writes|Operations a second|Partition|CPU for one second of load|For each repaired item of the cluster|For each rebuilt stripe|
|-|-|-|-|-|-|
|1 million|24,000|All|0.8 s|39 µs|2.0 ms|
|10 million|24,000|All|1.1 s|86 µs|3.1 ms|
|5 million|120,000|All|4.9 s|65 µs|2.2 ms|
|20 million|120,000|1/4|1.8 s|27 µs|1.5 ms|

The state has 296 to 318 B for each write, and peak memory is 1.4 to 3.1 GiB with the generator. The cost rises with the state. Extrapolated from the second row, the repair of a rack with 9.3 million items takes 800 CPU-seconds, which 8 vCPUs clear in 2 minutes beside the load. States of over 10 million writes, and states that exceed the page cache, are not measured.

On a local cluster of 50 nodes, the rebuild of a site logs 24.6 KB for each of 1,995 stripes, and 24.3 KB for each of 8,002. After a rebuild of the smaller size, the records of the state have 361 B for each write.

### Partitions

Collectors can divide the writes by the first bits of their IDs, into 2, 4, 8 or 16 partitions with two collectors each. Every collector still receives and checks all logs, and evaluates and saves only its own writes. The loss of one collector therefore loses neither a log nor a state.

Before each round, a collector fetches the reports of the others. Its verdict, in `status` and in `sharevault audit` on its host, is for all writes:

|Part of the verdict|Rule|
|-|-|
|Each claim|The worst status among the partitions. Each other partition counts with its best current report, because a collector that has missed logs refutes no proof from complete ones. A violation counts from any collector that answers, unless it also violates `log_integrity`. A finding of another collector has its address|
|The end of the proof|The earliest among the partitions, each by that report. It follows the logs by up to two more rounds, in which the collectors compare the deltas for replacements. `audit --until` does not wait for those|
|`uncovered`|No collector of a partition has answered for one time margin. The verdict is then no proof, until one returns and catches up|
|Counts and `--path`|Only the collector's own partition|

A state cannot regain a partition, because it lacks the history of its writes; the collector then refuses to start. It gives up writes only to a collector that is assigned to them, has audited past its own start, and has no worse or later finding. Until then `status` shows the larger partition. A collector prunes its logs without asking the others, so a partition needs one collector that has missed none. Whoever controls one collector's host can falsify the verdict for its partition at all others.
