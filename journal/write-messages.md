# A put asks only the nearest write quorum

## Problem

A put had 204 messages and awaited 102 syncs: 28 stores, 34 accepts and 40 confirmations. At the design rate a request and its reply cost about 90 µs before their handler, so the number of calls decides. Between 4434d3a and 3cb27eb, the write p99 in a rack's repair had also risen from 542 to 764 ms, unexplained.

## Messages

|Option|Messages|Assessment|
|-|-|-|
|Accept and confirm on all groups|204|The fourth group hides any slow member|
|**On the nearest 3 groups; notices to the rest; a hedge**|168 to 177|Built. A ninth member in the groups that end the round hides one slow member there, and nearer groups have time for a hedge|
|No notice to the spares and the fourth group|152|They would fetch every record in the background comparison, which costs more, and a reader of the fourth group would need a second round trip until then|
|The accept with the stores|120|[Not safe](commit-before-acknowledgement.md)|

The quorums are unchanged, so no model changed: each already lets any message be lost. What changed is the usual case. The fourth group learns a write up to 100 ms after the others, and not at all if the writer dies in that time; it then resolves its promise like any abandoned one. A read of that group in those 100 ms needs a second call for its shares. Delegates therefore still ask all groups.

In `sim.TestOperationsStopWaitingForSlowNodes`, the slowest of 10 puts takes 28 ms when quiet, 27 to 28 ms beside members that are 150 ms late, and 35 ms beside a site that is 300 ms late, once the client has noticed them.

## Queueing and slow nodes

A reply counted as late above 3 times the median delay. Reply times under load have a long tail, so many healthy nodes became slow, and reads of their shares degraded. 66d0846 ignored delays below 20 times the ping congestion. Now a reply is late only above twice the peak that two thirds of the nodes reach themselves, which compares a tail with a tail and needs no ping.

That alone made saturation worse for spares. The tail estimate now held only the worst replies, so a node was avoided for 3 s after one long queue. 60 nodes on 4 shared cores, a closed loop of 500 workers, one line for each variant, which were not alternated, beside other jobs at a load average of 150. Some degraded shares replace items that the preload had left on spares:

|Rule|Spares in 1,000 puts|Degraded shares in 1,000 puts and their 5,000 reads|
|-|-|-|
|Before|127, 88|7,700, 4,800|
|Late above twice the common peak|277, 589|2,000, 2,900|
|And in congestion only consecutive or overdue replies count|17, 9, 3|860, 710, 760|
|The same with a load delay of 1 peak instead of 3|149|1,130|
|And the tolerance rises with the congestion|3, 58, 30|260, 590, 610|

At twice the capacity, open loop with retries, 15 s still used 281 spares and handoffs. The trace showed homes 1 to 3 s late at a load delay just below that. With the load delay tripled in congestion too, one such run used none; a stall of 1.3 s before it used 40.

## Measurement

A temporary patch timed the phases of each put, with switches for each rule. 120 nodes in 12 delayed sites on 32 cores, 20,000 secrets, 4,800 operations a second, three alternating runs. The runs were noisy: the read p50 followed the p99 of the gateways' log syncs, which varied from 7 to 60 ms.

|Quiet window|Read p99, ms|Write p99, ms|p99 beyond the round trip: stores; accept; commit|Degraded shares; hedges of reads|
|-|-|-|-|-|
|Before|77, 117, 70|375, 451, 364|187, 111, 150; 24, 63, 31; 26, 66, 31|10,085, 5,910, 5,126; 691, 648, 134|
|Both changes|61, 55, 53|324, 290, 282|28, 33, 31; 19, 18, 16; 20, 18, 16|3,613, 3,877, 3,681; 111, 70, 36|

|In the repair|Read p99, ms|Write p99, ms|The same phases|Accepts and commits hedged|
|-|-|-|-|-|
|Before|78, 81, 102|365, 408, 422|114, 170, 86; 27, 34, 48; 27, 33, 52||
|Both changes|82, 92, 102|326, 426, 425|36, 87, 129; 27, 50, 70; 23, 45, 55|0.4 to 1.0%|

The repair windows show no gain. The two changes were not measured apart.

**The tail of writes is the stores, not the quorum of 8.** The accept and the commit exceeded their round trips by as much as a log sync did, also beside the dead rack. The stores waited 3 to 6 times as long for [late homes](late-homes.md). Three of the 120 nodes were persistently late even in the quiet window, because their CPU took all disk interrupts, so 0.6 spares were used for each put in every variant. That the rise from 542 to 764 ms has this cause is inferred: 4434d3a was not rerun, and it gave such homes' slots to spares at once.

## Placement

The write floor of the placement and of `bench` counted two round trips. With three, the placement by distance had a median of 145 ms against 138 for the uniform one, which it had promised not to exceed.

|Rule for the median write floor|Reference|64 sites|After a drain|
|-|-|-|-|
|At most the uniform one|Read 15/43, write 138|Read 30/**51**|Read 15/**45**|
|At most 3% above|Write 142|Read 30/48|Read **23**/43|
|**At most 5% above, and then the uniform one if the reads keep their floor**|Read 15/43, write 138|Read 29/47, write 155 against 148|Read 15/43|

## The client's own cost

The register and the coordinator are 2% of the CPU time of the mix, so little is left there. `BenchmarkRead` and `BenchmarkPut` of the coordinator count their allocations. Reusing the replies that no operation retains, and keeping estimates on the stack, took a read from 13.1 to 9.5 KB and a put from 91 to 68 KB. No gain in time was measured.

A client distrusted a node for 2 s after it had lacked an item. With one read of a replacement every 3 s, each read then cost a second round trip. The period now doubles up to 16 s, which leaves 2 such reads in a refill of 2 minutes instead of 39.

## Independent test

A model tester looked for a guarantee that needs the late notices, and found none.

|Set-up|Result|
|-|-|
|40 processes in 4 sites, 10 to 80 ms apart. 12 puts and purges through one gateway; SIGKILL for it and two sites at the last acknowledgement, for each of the 6 pairs|Reads and the listing were current|
|The same with all nodes killed, and `recover` on two sites, twice|Current. In the one run whose disks were inspected, the farthest site lacked the record of each of 7 sampled puts|
|Virtual time, every notice lost: only the 8 share holders; degraded shares in the farthest site; only that site; a power loss; two sites rolled back or wiped; deaths in the farthest site|No stale read; the farthest site alone refuses|

With every notice lost, the farthest site erased the previous items after 13 s, or 17 s with two sites down, and repaired two dead homes after 13 s. It learns the commit from the comparison of groups or a worker's ballot, so the 20 s of the erasure start that much later.
