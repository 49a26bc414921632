# An audit state without mask records, and collectors that share the writes

## Problem

A model reviewer measured a site's rebuild on a local cluster: 126 KB of log and 19 to 24 KB of state for each stripe, which extrapolates to 1.7 TB and 250 to 320 GB at 40 million secrets. A stripe has 21 sums of 8 helpers, so 588 masks, and each had a record for two epochs. Ordinary repairs left 90 B each. Every collector also evaluated every write, and no disk rule had room for the logs of a collector outage.

## Masks

|Option|Why not, or result|
|-|-|
|Counters in the identifiers, as for pads|Both helpers of a pair need the same counter, so the target would have to issue it. Its 16 concurrent batches arrive out of order, so the check would need a window. The counter adds nothing to the derivation, which must bind the spec anyway. Not built|
|One key and one record for each order and pair|It changes the derivation, and an order has hundreds of pairs at 600 nodes. Not built|
|Derive the identifier from the logged spec|No state and no bytes, but no evidence either: a transcript without the write ID would pass|
|**Log two checksums of the real computation**|Chosen|

The audit knows the spec, so it need not remember a mask in order to see that it belongs to another sum: the helper logs the digest of the spec that its transcript really had. That check is independent of rounds and partitions. The XOR of the identifiers covers the two defects that remain, a mask that ignores its transcript and one mask for two pairs.

Things that went wrong, or nearly:

- The first plan named a mask by the 4-byte digest. Among the 21 specs of each of 13 million stripes, that collides with probability 0.6, and would have been a false violation. Masks are named by the full digest, and a violation against a settled sum needs 8 equal bytes.
- A global comparison of 8-byte mask sums would also collide in a long rebuild. The table of 4,096 in each chain finds a systematic defect as quickly.
- Removing the mask records was not enough. A holding names only its last sum, so a witness's copy of one of the other two sums, read a round later, stayed in the record for good. Hence regular terms are dropped once the target has the item. Waiting for the receipt first was rejected: a paused target can log it after any timeout, and the audit would call that a violation.
- What is lost: logs before format 5 have no digest of the transcript, and their reuse across rounds is no longer found. Two disjoint pairs with one mask are not found either, if the masks of the sum keep their rank.

Regular sums also need no elimination, which was most of a rebuild's CPU time: each stripe had a new matrix of 168 rows.

One run each on 3 shared vCPUs at load averages above 100. The local cluster had 5 sites, and its collector was down during the rebuild, so that the nodes kept their logs. The collector's CPU time includes the reception and its idle rounds.

|Rebuild of a site|Stripes|Log for each stripe|Growth of the database directory|Collector CPU for each stripe|
|-|-|-|-|-|
|3cb27eb|About 2,000|124 KB|37.8 MB|18 ms|
|Now, two runs|1,995 and 1,993|24.6 and 25.1 KB|2.5 and 1.1 MB|5.8 and 6.5 ms|
|Now|8,002|24.3 KB|20.6 MB, and 5.6 MB some seconds later|4.4 ms|

That growth is mostly tables that await compaction, and the writes of the refresh that follows a lost site. In the second run, the records had 361 B for each write and no unmatched fact. Extrapolated to 13.5 million stripes, the log is 330 GB instead of 1.7 TB, and the state grows by 2.4 GB instead of 250 to 320.

|`BenchmarkDesignLoad`|CPU for a second of load, 1 and 10 million writes|For a repaired item|
|-|-|-|
|3cb27eb|1.06 and 1.15 s|66 and 108 µs|
|Without mask records|1.02 s; not run|58 µs; not run|
|With the changes below too|0.81 and 1.07 s|39 and 86 µs|

The mask records were a smaller part of a repair's CPU time than expected. The profile then showed the sweep (18 to 22%), which decoded every holding and ran four times for each changed record, although only erasures make records obsolete; the sort of the facts (9%); and allocations in the decoding of holdings. With 10 million writes the gain is small, probably because lookups and compaction dominate. An earlier run with 40 million took 2.6 to 3.7 s and 210 to 290 µs; it was not repeated.

A write that is never refreshed also gained a holding with each replacement of a holder. Those of retired incarnations are now dropped.

## Partitions

|Option|Why not, or result|
|-|-|
|Senders split their logs by write|A hash chain cannot be split, and each collector needs all epochs and checkpoints|
|By key|Erasures and contributions have no key, and two keys for one write ID would split its facts|
|**By write ID, with all logs to all collectors**|Chosen. The scan is not divided|
|Assignment from the number of collectors|An added collector would need the history of several states. A partition is explicit, and only shrinks|
|`status` combines the verdicts|`sharevault audit`, the alerts and the pacing of rebuilds would each need the same logic. The collectors combine them instead|

One check spans two writes: a stray delta, and the later item that unmasks it. The reports carry the suspects, and the combined proof ends where every partition has compared them, which costs up to two rounds.

At 120,000 operations a second, a collector with all of 5 million writes took 4.9 CPU-seconds a second, and one with a quarter of 20 million took 1.8. Four real collectors on a local cluster divided a running audit in two, proved through a rack's death and the loss of one of them, 10 to 16 s behind, reported the partition as uncovered after the loss of its second one, and proved again when the first returned. That run also showed that a collector must recognize its own address by its process: copies of a data directory under one name have the same identifier.

A sender with a full disk deleted a segment that one collector had. With partitions that would have lost evidence, so it now needs a copy in each.

## A day without collectors

No code discarded an unshipped log. The disk rule lacked the log: 1.4 GB a day beside live bytes that compact items had just cut to a third. It now has two days. Backlogs were paced only with under 16 GiB available, so on a larger disk the small logs of the nodes could run hours ahead of the gateways', and every unmatched receipt would have entered the state. Pacing now also starts at 2 GiB of unpruned logs; this was reasoned, not measured. [The stall at the reserve](bugs/collector-stalls-at-its-reserve.md) has its own entry.

## Independent test

A model that wrote none of this found these by reading. All but the last have a test that failed before the fix.

|Find|Fix|
|-|-|
|One collector of a partition misses logs, by an outage with two deaths in a group, full senders or a wipe. Its gap or violation then entered every verdict for good, although the other one had a proof|A partition counts with its best current report|
|A state gave up its only records to a collector with an empty directory|The receiver must have audited past the giver's start, without a worse or later finding|
|A rebuild sum with a surviving share of the same stripe was never settled: about 900 B for each item, not 25|A regular sum needs no test of the site's span|
|A repeated receipt of an item's earlier sum violated `matching`|A second settled sum counts as dropped terms|
|A late client log left a permanent gap after 8 replacements of a holder|The item of the dropped holding is no new material|
|Pacing from 2 GiB ended whenever the audit pruned the logs that had run ahead|It lasts until a window has no deferral|
|A collector that was assigned more than its state confirmed segments for those partitions|It refuses to start|

Unmatched further sums change no span, but `matching` does not cover them. That and the transcripts before format 5 are now listed as assumptions.

40 random histories of failed, repeated and late sums ended proved. On 50 nodes with three collectors in two partitions, one on 16 MiB, two deaths during the outage of one left a gap only in its own verdict. A site's rebuild with paused and isolated nodes then had no violation, and only the gap of the lost site. Not run on processes: a wipe, an uncovered partition, and a collector at its reserve.
