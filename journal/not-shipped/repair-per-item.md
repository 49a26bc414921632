# The cost of each repaired item

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

## Problem

Compact items have about 220 bytes, so what a repair costs is overhead. With them, an item still took 1,630 bytes and
130 µs of the group's CPU, against targets of 1,400 and 70. A profile with secrets of 200 bytes had 144 µs: claims 40,
helpers 27, the target 15, spare margins 11, planning 5, and the rest in transport, logs and garbage collection.

## Roofline of one item

Unit costs are from that profile. On these virtual machines a cache miss costs 0.3 to 0.5 µs, and a cached `pread` 1.5 to 2.

|Resource|Need|Sum|For 1.87M items|
|-|-|-|-|
|CPU|3 helpers × 4 (lookup, read, decryption, 2 masks, log digest); target 6; the owner's record 2.5; 9 bindings × 1; 1,350 B × 4 ns in seal, TLS and socket; 1,200 B × 3 ns in log and store|38 µs onto spares, 29 onto a home|8 s on 9 cores|
|Network|3 terms × (220 + 38 of form), digests 120, 3 orders × 45, 8 claims × 36|1,320 B; 1,030 and the owner's order onto a home|2.5 GB|
|Disk, written|Item 420, log 600, bindings 9 × 22|1,220 B|0.25 GB on each member|
|Disk, read cold|Each member's whole store, in order|1.5 GB|3 s at 500 MB/s|

A replacement alone must receive 930 B, hash 4 items and write 710 B for each: about 15 µs, or 28 core-seconds.

## Changes

`bench-repair --secrets 400000 --budget 100000000000 --processors 2 --read-rate 20 --write-rate 5`: 280,000 items, with 10 nodes
on 4 cores of a machine at load averages of 50 to 200. **One binary varies by 25%**, so most pairs show less than their
profiles. Pairs alternate. Rows A to C use tmpfs and the others a disk, whose cached reads are cheaper.

|Change, onto spares|µs before|µs after|In the profile, or else|
|-|-|-|-|
|**A (`f5ceade`).** Bindings in memory, and one record for each batch|177|178, 189|Claims 40 → 37. Peak memory 119 → 105 MiB|
|**B (`e3879e9`).** Digests from one helper, one repair ID for each batch, prefetched bindings, no second and third record read on the spare|132, 128|116, 111|1,630 → 1,371 B. Claims 37 → 25, target 16 → 11|
|**C (same commit).** 2,048 keys in a step instead of 512|114|110|25 MiB more; later 1,536|
|**D (`371e6f7`).** The scan evaluates the margins; batched reads|89|89, 84|Margins 11 → 2|
|**E (`82c9b57`).** Short log records; masks of small items without `cipher.NewCTR`|87, 89, 81|82, 70, 90|Log 990 → 600 B, and 3 KB less garbage|
|**F (`f7c346e`).** Fingerprints of the vacant writes replace the record reads in claims and stores|88, 81, 87|74, 71, 71|Includes the smaller steps|
|F onto a replacement, with its catch-up|106, 104, 100|98, 91, 88|On the replacement itself 30 → 26|

The bytes meet the target: 1,380 onto spares and 1,184 onto a replacement. **The CPU time is at the target onto spares here, and
misses it onto a replacement**, where catch-up adds about 15 µs, and the new process also redials the benchmark's 590 absent nodes.
On separate virtual machines, the tree after D took 97 to 101 µs onto spares, and 89 onto a replacement.

- **A** replaced a put by a search of a table that is larger than the cache, at the same price. It paid only with B's prefetch of 64
  entries. It also removes the disk reads of inventories and donors. An entry has 22 bytes, against about 38 in a Go map.
- **B** kept the record from the plan as a snapshot, valid while its section's digest was unchanged. The two other spares and a
  replacement still read theirs, and a replacement's are in key order. **F** removed the snapshots: each member keeps a keyed 64-bit
  fingerprint of each committed write whose item it lacks, about 10 MB. `TestVacancyAgreesWithTheRecord` compares it with the records.
- **D.** Coalesced reads gain little, because one helper needs an item only every 16 KB.

## A replacement after spares (`a997db8`)

This is the everyday case, and no scenario had it. The owner asked all 10 members twice, once before the rebuild and once before the
release, and sent each key's bindings to all because the replacement lacked them. Now the summaries tell homes from spares, so
4 members are asked; one step rebuilds and releases; and only a member that lacks bindings is sent them. In one profile of
`--scenarios refill` each, the group took 307 µs before and 195 after, both with the load and the redials. Without those it is 141 µs and
**1,656 B, above both targets**.

## Slow members

Wrong guess: that any member can be avoided. A piece has one set of 3 helpers, and slot 0 is in every set of the other slots.
So 57% of a member's duty as a helper, or 19% of all items, has no alternative.

|Option|Result|
|-|-|
|Prefer other helpers, and probe the slow one each second|Built first. Every step still waited, for those 19%|
|4 helpers instead|Always possible, but the brief says 3, and a busy machine would trigger it. Not built|
|**Steps of their own for those keys (chosen)**|They also measure the member, so no probe is needed|

With one member 300 ms late in virtual time, it gets 14 calls against 56 for each other onto a replacement, and 24 against 200
onto spares (`TestFewStepsWaitForASlowMember`). It was not measured on machines. At first a slow member stayed out of the claims until
a step used it as a helper, so two refusals could block a key for good; a missing quorum now readmits it.

## Not built

|Option|Reason|
|-|-|
|One binding rule for each absent member or section|A section has 3 items for each spare, so it saves nothing. A rule for a range needs an order of writes that all members trust, and one short absence would use a spare of all its keys|
|Bindings on 7 members only|Their summaries would differ for good, so every later epoch would inspect every key|
|The target takes the owner's word that a write is current|A liar could plant a superseded item, and `HasOrdinaryItem` would then grant claims for it|
|A helper adds the terms, so that the target receives one|A third of a replacement's input, but the log and the audit have no form for a sum of several items|
|Skipping the margins of sections without bindings|Gains only on a new cluster, such as the benchmark's|
|Fewer log records|The audit takes 67 µs of CPU for a repair (1M saved writes, 4 cores), and reading the records is about 7% of its profile. The rest is in facts, spans and its database. A faster repair therefore *lengthens* the audit's peak lag, by the time that it saves|
