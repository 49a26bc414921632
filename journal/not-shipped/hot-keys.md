# Writes to a hot key

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

## Problem

Under Zipf 0.99 the write p99 was 380 to 505 ms, and 1.3% of the writes were indeterminate at 840
writes a second to one path. The target is twice the uniform p99, and none indeterminate.

Four cores cannot run delayed sites at these rates (600 operations a second already collapsed), so
`internal/sim/hotkey_test.go` runs the production nodes, coordinators and workers in virtual time: 12
gateways, the primary sites of 16 keys of the placement by distance, syncs of up to 4 ms, no CPU time.
Each decade of ranks has about the same share of a Zipf load, so the worst rate bounds its p99.

## Floor

A write takes R4 + R3: the round trips to the farthest and the third-nearest primary site, with a p99
of 156 ms. A contended one takes R4, the round trip to the delegate, and 1 to 3 times the delegate's own
R3, because it joins the next ballot whose prepare is not over.

|Delegate|Worst case, ms|
|-|-|
|In a primary site, with two primaries on each coast|78 + 78 + 3 × 68 = 360|
|In a central site|78 + 49 + 3 × 39 = 244|
|The same, and each accept carries the next prepare|78 + 49 + 2 × 39 = 205|

## Changes, each by itself

|Write p50/p99, ms, at writes a second|0.1|1|3|10|30|300|840|
|-|-|-|-|-|-|-|-|
|Before|114/164|131/303|202/320|200/329|201/327|203/332|204/335|
|**Delegate in the best site**||128/219|167/226|169/238|167/240|169/239||
|All changes|121/162|126/214|166/224|169/235|166/233|167/244|169/242|

That is 1.5 times the uniform p99. The relay needs no vote, so any group can be one. Sites within 10% of
the best share the keys. The cost: on the reference topology, mostly central gateways order contended writes.

The read p99 of the path was 69 to 82 ms and is 69 to 78, against 78 for the third site.

The first guess was that the prepare had to go. It would save up to 39 ms, but a standing promise blocks
every read of two groups, and twice as many accepts widen the time in which groups disagree. Overlapping
accepts are worse: a node keeps one accepted proposal, so readers would seldom find a chosen one. Neither
was built, and the Paxos rules, and thus the Spin models, are unchanged.

## Indeterminate writes came from competing delegates

None failed in a quiet simulation. They appeared as soon as two delegates ran. Failed writes at 840 a second:

|The delegate's gateway dies|Failed|p99|
|-|-|-|
|The relay notices after 2 s; clients change the relay after 1.2 s|839 of 16,700|1.6 to 5 s|
|And a backoff in proportion to the ballot's time|2,671 of 33,700|1.6 to 5 s|
|**And the relay passes the commands on after 0.4 s**|0 of 33,700|450 to 484 ms|

|Half of the gateways cannot reach the relay; of 33,600|Failed|p99|
|-|-|-|
|A retry at once, then a backoff from 40 ms|2,330|1.2 to 5 s|
|A wait of 1 to 4 own ballots|81|1.5 to 3.8 s|
|2 own ballots, and a queue of 2,048 commands instead of 512|72|0.8 to 3.2 s|
|**And the next ballot leads the clock by one ballot's time**|0|0.4 to 1.1 s|

Ballots are timestamps, so a near delegate's next prepare overtook a far one's in flight. The backoff also
remembers the time of the last chosen ballot, because a rejection takes less. Without any worker, 12
clients are their own delegates: at 30 writes a second 1,905 of 4,711 failed before, and 660 of 4,836 after.
That remains open.

A real cluster showed two more causes. Under load, clients disagree on which members are late, and so on
the relay; each relay then took another of its equally near workers. And each commit compared every
undecided item with every decision, which took 9.5% of all CPU time. One run each of 40 nodes and the
generator on 4 shared cores without delay, which served 724 uniform writes a second:

|Served a second, refused, indeterminate|420 a second|840 a second|
|-|-|-|
|669c360|407, 0, 184|304, 47, 2,516|
|The changes above, the new limiter, and cheaper writes|422, 0, 0|544, 2,374, 0; another run 484, 2,698, 66|
|And a rendezvous hash of the workers, and indexed decisions|413, 0, 0|728, 915, 0|

The last two changes were not measured apart.
