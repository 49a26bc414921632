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
