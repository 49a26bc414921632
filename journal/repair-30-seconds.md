# A rack's repair in 30 seconds

## Problem

A full node has 1.87 million items. Their repair took 99 to 125 s on separate machines and 55 s on one, at 250 µs and
6,100 B for each item. The targets are 30 s, 70 µs and 1,400 B, without delaying reads. Commit 66d0846 had reached 20 s
([not-shipped/repair-per-item.md](not-shipped/repair-per-item.md)), but its scheduler no longer exists, so its changes were
written again where a profile still asked for them.

## Roofline

|Resource|Need for one item|Sum|A full node|
|-|-|-|-|
|CPU|3 helpers × 4 (lookup, `pread`, decryption, 2 masks, log digest); target 6; the owner's record 2.5; 9 bindings × 1; 1,300 B × 4 ns in seal, TLS and socket; log and store 3|38 µs|8 s on each of 9 members|
|Network|3 terms × (220 + 15), digests 120 + 2 × 16, 3 orders × 47, 8 claims × 36|1,290 B|2.4 GB|
|Disk, written|Item 420, log 300, bindings 9 × 22|920 B|0.2 GB on each member|
|Policy|Detection 0.7 s, delay 2 s||2.7 s|

## Each change

`bench-repair --secrets 400000 --processors 1 --read-rate 20 --write-rate 5 --budget 100000000000`, on 6 cores of a machine at
load averages of 100 to 190, one run each. **Such runs vary by a quarter**, so the shares of the profile say more than the totals.

|State|µs|Bytes|In the profile|
|-|-|-|-|
|Before|173|6,014||
|Compact items alone|134|1,677||
|Bindings and vacancies in memory, digests from one helper, one repair ID for each batch, batched reads, 1,024 keys in a step|89|1,453|Helpers 26, claims 18, owner and target 17, margins 11, transport 12, garbage collection 6|
|Short log records, each batch allocated once, one hash for each claim transcript||1,343|Helpers 24, claims 19, owner and target 17, margins 10, garbage collection 4|

The changes of the third row were not measured apart again; 66d0846's entry has each one. The profile is now flat.

- **Bindings** use the store's existing table, under IDs that end in `bindings`, because all 8 tables are taken. That also keeps
  the scrub's handling of damage. A binding can be in memory before it is durable, as it could be in the store's queue; the lease
  stays open until it is saved.
- **Exceptions by key.** A member skipped its record read only if no key of the section had a writer's spare. The benchmark hides
  that, because its seeded writes have none. After any absence most sections have one, and each item would cost 12 more reads.
  Found by reading, not measured.

## The start

The delay of 10.7 s must outlast a restart, and would be 107 s at ten times the size. A machine that ignores 4 connection requests now
gets the delay of 2 s that several absences already had. 66d0846 ended the delay at once. The floor of 2 s costs 1 s, but a small
node, a configured delay and every test behave as before, and the scan lists its keys meanwhile.

## The pace

The default is a fixed rate that takes 21 s, whatever the number of processors. I did not port the probes that 66d0846 used to find
idle capacity: they gained 1.2 to 1.4 times there, the target needs no more speed, and reads outrank it. The gate already lets requests
go first. A node above 3.2 million records keeps the rate of that size, because the CPU time of an item is the same.

## What delays reads on a small node

In the rack-loss benchmark a node has 7,000 items, and fixed costs exceed their repair. Profiles of the 9 survivors showed:

|Cost|Was|Now|
|-|-|-|
|SHA-256 of every key range, for each of 17 comparisons at the start of an epoch|0.3 CPU-s, and outside the gate|Cached, and in slices|
|50 handshakes on each member for its first lease|0.5 CPU-s, all at once|Spread over 1.5 s of the delay|
|Steps of 80 keys|330 µs for each item|Steps 4 times as large; not measured again|
|Listing 65,536 buckets, twice|0.3 CPU-s|Empty ranges are skipped|
|Renewal of any backlog at 500 a second, 18 CPU-ms each|Up to 9 cores for one group|10 minutes for a backlog, and at least 50 a second in the cluster|

Reading also found a scan of all keys outside the gate, at each death after any group's recovery, and a sort of all writes.
The effect of these changes on the clients' p99 is **not measured**: my one run of that benchmark was saturated by 70 s of steal
(215 ms quiet, 224 in repair).

## Results

On an idle machine with 32 vCPUs and tmpfs, under the group's part of the design load. [The benchmark page](earlier-benchmarks.md) has all figures.

|Run|Last item, s|µs|Bytes|Read p99 in the site, quiet and while rebuilding, ms|
|-|-|-|-|-|
|Full, 4 processors, three runs|24.9, 24.9, 24.9|102, 96, 97|1,320|2.1 to 2.4; 3.9 to 6.6|
|Full, 1 processor, one earlier run|24.8|73|1,321|Unknown; 7.3|
|4 times the size, 4 processors|77.6|100|1,323|2.0; 5.8|

**The CPU target is missed.** With one processor the profile has helpers 21 µs, claims 16, owner and target 14, margins 8, listing 3, and seal and open 4.
With four, the samples of the scheduler triple and those of the sockets grow by half. The figure also includes the degraded reads, and the dials of the benchmark's
590 absent nodes beyond their quiet rate. The 2 to 4 ms that repair adds inside the site are about 5% of a client's p99, for the reads that ask a damaged group.

The first series had no valid quiet figures: the path index and the compaction of the seeded segments outlasted the start, and the subtracted load
gave -10 µs for an item. The benchmark now waits until the group is idle. The run with one processor precedes that, so its 73 µs may be too low.
The benchmark's hard links to the seeded segments also became wrong once the store erased items in place.

A model tester found that a lost record of bindings reopened the lease only in memory, so a second start trusted the disk (fixed in 75caa46).

## Not built

|Option|Reason|
|-|-|
|Margins from the scan of repair|It would save 4 to 8 µs, after the last item. The two scans have different bases, and one continues across epochs|
|Pooled buffers for all sealed messages|Written, then dropped unmeasured: 60 buffers of the largest size would stay live, on a node that is above its memory target|
|Half of the processors for the gate, instead of all but one|No run showed a need, and a replacement would be slower|
|Returns at 5 times their arrival rate|The present steps already allow about 18 a second for each of 400 owners, which is 5 times the design load. A limit would change nothing there. Their cost is 27 single `describe` calls and a ballot for each stripe|

A repair allocates about 10 KB for each item, so a full node collects twice a second. I suspect those collections of the remaining tail
inside the site, but did not test it.

## A second attempt at the misses

The profile of 700,000 secrets is still flat: helpers 17%, claims 13%, target 7%, plans 5%, listing 4%. I made four small changes together:
sealed messages from a second pool, no division in `GetPositions`, one allocation in `ListIDs`, and no list of changed keys before the scan of
margins. They had about 5% of the samples and a fifth of the allocated bytes. **No gain is measurable:** 100, 96 and 103 µs against 102, 96 and 97,
and 388 MiB as before.

To find what delays reads, I ran 800,000 secrets at a full node's rate and 2,000 reads a second on the idle machine, with switches that were not kept.
Each variant ran twice. A run in parentheses had 20 s or more of steal time in its batch.

|Variant|Read p99 while rebuilding, ms; quiet is 2.2 to 3.6|µs for each item|
|-|-|-|
|The gate has 3 processors, as shipped|5.8, 4.6|92, 102|
|2 processors|4.6, (5.8)|105, 109|
|1 processor|4.7, 5.0|91, 92|
|1, and `GOGC=150`|6.1, (9.2)|91, 96|
|1, without collapsing huge pages|5.2, (13.8)|96, 93|
|1, with steps of a quarter of the size|3.9, (3.7)|132, 125|
|1, at a twelfth of the pace|3.9, (68)||

So the earlier suspicion of the collections was wrong, and so was mine of the gate. A slow repair has a p99 of 3.9 too, probably from the
degraded reads. The remaining millisecond is the burst of a step. Smaller steps remove it for a third more CPU time, which is 2% of a client's p99 against a cost
that shared cores would turn into latency. I kept the pace.

The start of a dense node is as flat: 4.8 CPU-µs for each record, of which the store's index takes 1.1, and index lookups, decoding and decryption 0.5 to 0.7 each. Only
saved digests would halve it, and they must stay consistent with a log that a crash truncates. I did not build that.

## Independent test

A model tester found one fault. A start that met a lost record of bindings reopened the lease only in memory, and then removed the evidence. A second start before the recovery ended trusted a disk that lacked up to 1,024 bindings. The open lease is now stored first (`TestLeaseStaysOpenAcrossRestartsAfterACorruptRecordOfBindings`). By reading, one case remains: a scrub deletes the first or last record, and the node stops before its next compaction of the bindings. The grant quorum tolerates one such member.

- **Host probes,** on 40 processes in namespaces, built with a delay of 12 s. A kill with a restart after 5 s, a pause of 7 s and a cut of 1.5 s rebuilt no item. A cut of 8 s rebuilt 3,099.
- **`repair-falls-behind-under-overload`:** 33 deaths at twice the capacity left no stripe beyond local repair, and all 2,000 secrets read.
