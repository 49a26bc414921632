# Retired holders

## The problem

A dead machine erases nothing, and repair recreates the same items. The script `retired-disks-recover-secrets` read 10 and 5 of 1,000 live secrets from 20 dead disks. `retirement.TestAYearOfDeathsDeterminesNoSecret` models a year of 30 deaths a day in 600 nodes over `sharing.ComputeSpan`, with each refresh 20 minutes late:

|Policy|Secrets determined|Refreshes a second, for 40 million|
|-|-|-|
|Renewal of spares alone|199 of 200|111|
|With the rule of 3 retired holders|0 of 200|209|

An earlier model gave 18 of 1,000 for `--min-spares 2`, and 0 for 3, which costs 651 a second.

## Options

Only the chosen design was built. The other numbers are calculated.

|Question|Option|Verdict|
|-|-|-|
|Where is the count?|In the register, raised by a ballot for each death|1.87 million ballots for each death, 3 times the refreshes. No|
||In each group, for its own stripe|Cannot see 2 + 2 + 2 + 2. A threshold of 1 costs 648 a second|
||**Computed from the deal time, the locations and one time for each member**|No record changes. The table has 600 entries|
|What is counted?|All 40 members|Needs no bindings, but costs 308 a second|
||Machines|Needs a history for each member, and lets one liar make all its writes due by wiping its disk three times|
||**Distinct items**|One time for each member suffices, and a liar adds at most 1|
|When did a machine retire?|When its successor's disk was created, as `refresh` selects|Misses machines that are not replaced yet. After a day without replacement, a new write would start with 1.4 holders. Kept as the fallback of a node without a record|
||**When it left its epoch**|A write that is dealt during the absence does not count it, so 3 dead homes cause no endless refreshes|
|Who spreads the table?|Nodes, among 55 partner groups each|33,000 pairs, and a rule of belief on each node|
||**Gateways**|They are trusted, and already divide the nodes|
|Who finds the writes?|A gateway scans, as `refresh` does|Reads each record on 28 nodes in each pass, also while idle|
||**Two members of one group index them**|A death reads 3.5 records for each key of its group (`TestCostFollowsTheRecordsOfTheChangedGroup`), and idle time none. This happens up to twice: at the death and at the replacement|

Repair's bindings are known in one group only. Publishing them would need a ballot for each repaired item. Instead a retired bound spare makes its write due at once if it adds an item, which it does only if the home was absent without dying.

## Node keys

A write with 1 or 2 retired holders can stay for ever in a quiet cluster, and so would the key. One holder therefore suffices after 7 days. At full size, 0.1% of a dead node's writes are left by then.

Nothing runs permanently beside the cluster directory, so a command must destroy the keys. `node replace` would delay the bundle by a scan; `node wait` follows it in the runbook and delays nothing. A record of the replacement time was not needed: the table's time for the member is an upper bound for all its earlier machines.

The scan proves that no *known* write needs the disk. After the loss of whole groups a write can be unknown, and exactly then the old disks matter. The unattended path therefore skips mass retirements and removed groups.

## Wrong guesses

- A hybrid timestamp looked harmless as the time of a refresh. The fence of one key, from a client whose clock is ahead, moves it for all later refreshes of that gateway, which hides deaths. (The first guess, that a liar moves it through ballots, was wrong.)
- Counting the site of a present handoff among the former sites made a write due again after each refresh.
- So did counting the removed primary group of a handed-off stripe, which a refresh keeps in the location.
- A backoff does not keep failing writes from starving the others. A day's site outage leaves about 6 million, which at 600 attempts a second never reach their delay. Hence the list of unavailable groups, and the lowest priority after 10 minutes.
- The threshold does not bound the exposure at 3: the old items stay on live disks until compaction. With 80 minutes from the third death to the erasure, 5 more deaths among the 40 nodes of a key range happen about 10^-4 times a year for each of the 1,024 ranges; with 40 minutes, 3 x 10^-6. A shorter erasure time would gain more than a lower threshold.

## What a model tester found

|Find|Evidence|Fix|
|-|-|-|
|`keys node prune` destroyed keys that `recover` needed|On 40 processes, after the replacement of all sites and a forced recovery, no record named a holder. The 41 old keys still recovered a lost secret, and the former rule destroyed all 41|Keys of mass retirements and removed groups need `--accept-data-loss`|
|The scan for holders read each key in one group, which a write quorum may omit|`TestHolderScanFindsAWriteThatOneGroupHasMissed`|Two groups. That doubles the reads of a scan|
|A down site left a quarter of its secrets unlisted|3.3 million secrets at full size. Without any refresh, 1 in 1,900 is determined after a day; the renewal of spares lowered that|The next primary group lists them after 30 s|
|The first disks of an added group counted as 4 holders|`TestDisksOfAnAddedGroupAreNoRetiredHolders`. A new site would put 12 million needless refreshes ahead of the due ones|Observers mark those disks during the group's first moves. A map without the group is no evidence, because a wiped group starts with one|
|Refreshes yielded neither to repair nor enough to requests|The table below|They await the repair and its scan, and the rate follows the backlog|

Each value is one replacement of a node, during 15 s of 60 requests a second. 40 nodes, 4 gateways and 2,000 secrets shared 3 cores, which other work used too.

|Version|Read p99 before, ms|With the replacement, ms|Failed among the first refreshes|
|-|-|-|-|
|No refreshes|15|48, 44, 47||
|500 a second, bursts of 16, yielding only to a repair backlog|18|1,017, 637, 521|42 of 110|
|50 a second, bursts of 2, also yielding to the scan|24|208, 242, 318|0 of 48|
|No refreshes, second run|30|64, 105, 539||
|50 a second, second run, at a load average of 440|180|446, 375||

The noise is as large as the last effect, and the rate, the burst and the scan were not measured apart. 50 refreshes a second take about a third of those cores; at full size, 600 take 11 cores of 600 machines.

These held: a rebalance and a drain beside a backlog, without a loop; three handoff holders that died before the return; and `node wait`, in a build with 20 s for the 7 days, which destroyed only the obsolete key.

Not fixed:

- The hour until erasure exposes an expected 13 to 95 secrets a year at full size, in rare events. The count grows with the fifth power of that time, so the store is the place to lower it. ([Since done](erasure-in-place.md).)
- No refresh has a write quorum during a region outage. The threat model states both bounds, and that of a fast clock.
- By reading, a rebound spare hides one holder only if it died while its home was absent or within an hour after that, and was bound again before the refresh.

## Detailed rules

These are the special cases, timers and arguments of the design at 55ce7038, which the manual only summarizes.

### What counts

The count of a write is the number of its distinct items that retired disks may hold, over all four stripes. A stripe counts at most 4, which is its rank.

|Case|Counts|Why|
|-|-|-|
|A home that was replaced, or has an empty disk|Yes, if the old disk served after the write was dealt|Nothing shows that the old disk was destroyed|
|A home that is absent from its epoch|After 30 s, or 10 minutes after a drain notice, and until it returns with its disk|A replacement can take hours|
|A second machine that held the same slot|No|It has the same item|
|A spare that the writer or dealer used, or a holder in a handoff group|Like a home||
|A spare that repair bound|Like a home. If no other retired disk has its slot, the write is due at once|Only that group knows the binding, so no node could add up those of all four|
|A site that the stripe has left, after a handoff or a move|Each retired member of the site, as one item|The register forgets the group and its spares, and a member may have died before its erasure|
|A drained and removed group, or a lost site|4, as for a whole stripe. The refresh follows the rebuild|Its machines leave with their keys|
|A group that was added after the write was dealt|No|Its members record during its first moves that their disks have no predecessor. Once half of them have lost that record, the disks count as replaced|
|A site that is only down or cut off|No|Its disks return|

A write is also due once a single holder has been retired for 7 days, so that every old node key becomes useless.

### Finding the writes

|Part|How it works|
|-|-|
|Observing|Each node stores, for each member of its group, the incarnation, the disk and the time of the last retirement. It asks each member for its disk once in each epoch (type 200). A node without that record uses the creation time of the member's disk, which is later, or for a replacement the start of the absence that it has seen|
|Combining|A gateway asks one member of each group in each round, and all 10 if that report has changed. It takes the medians, and sends this **table** to the nodes that it is assigned. A round takes at least 1 s, at 50 calls a second|
|Listing|Two members of one primary group keep each key's count in memory; the second lists it 10 s after the first. The next primary group takes over from one that has been unavailable for 30 s. A node scans its keys when it starts, when the map changes and when its group does, and otherwise only the key ranges of a group whose entry has changed. It scans for about a tenth of the time, and also evaluates each key that changes|
|Confirming|The gateway takes pages of 16 writes (type 201), and refreshes one only if another member of the group also finds it due (type 202)|
|Order|Most retired holders first. A write that fails, as it does until repair has restored its items, is listed again after 4 s, doubling to 9 minutes. After 10 minutes of failures it follows all others, until its count rises. The stripe of one unavailable group is handed off; a write with two such stripes is not listed|
|Yielding to repair|A write with at most 3 retired holders is not listed while two members of one of its groups each have 32 items to repair or an unfinished scan, for at most 10 minutes|
|Rate|All gateways together refresh one secret a second for each node, and at least 50. A backlog that would take over 2 minutes raises that, up to 500 or a higher `--refresh-rate`. Each stays within its `--refresh-rate`, uses all of that for writes with 4 or more retired holders, and takes a tenth while its requests queue|

Reads pay nothing. A commit costs each voter one append to a list, and 2 of the 40 voters an evaluation in the background. Sizing has the cost of the refreshes.
