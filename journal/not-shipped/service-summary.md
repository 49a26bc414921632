# The first line of the status

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

## Problem

In a browser, the page said "Healthy" with every gateway dead and with 802 failed reads in 30 s, and "Repairing" with three wiped sites. One, two and three lost sites had one badge. The cause was common: the page described the stripes of groups, and nothing in it described requests.

## How to know whether reads and writes work

|Option|For|Against|
|-|-|-|
|The monitor reads and writes probe secrets|Direct|It would need a client certificate and a writer key. 1,024 ranges need 1,024 writes in each poll. A probe cannot tell how many more losses are tolerable|
|Only the gateways' failure counts|Real traffic|Silent in an idle cluster, and names no cause|
|Only quorum arithmetic on the nodes' replies|Covers every range, and gives the tolerance|Blind to gateways, overload, and a node that reports health and refuses work|
|**The last two together**|Each covers the other's gap|A gateway needs its own 30 s window, or a single `status` call would see nothing|

Only the last was built. The window is a ring that a ticker fills from the existing counters, so requests do not touch it. The evaluation of 600 nodes, half of whose groups are damaged, takes 4.9 ms on a busy machine; ranges with equal groups share one result.

**A lower bound or an expectation.** The first plan counted a range as 0 unless every key in it works. With 2 absent members in each of 4 groups that reports "writes fail", while nearly every write succeeds. Member positions are uniform, so the shares on a group's reachable members are hypergeometric, and the report uses that distribution. It is exactly 1 only if no key can fail. The tolerances stay worst cases.

`TestReportedStateMatchesRealRequestsUnderFaults`, 50 processes and 160 keys, reported / measured:

|Fault|Reads|Puts|
|-|-|-|
|One site; and 3 nodes of a second, the reported tolerance|1 / 1|1 / 1|
|A fourth node there; two sites|1 / 1|0 / 0|
|Two sites and 4 nodes of a third|0.629 / 0.637|0 / 0|
|Three sites, dead or wiped|0.601 / 0.600|0 / 0|
|One replaced site|1 / 1|1 / 1|

With random keys, three sites measured 0.500. That was sampling error of 2.6 standard deviations: keys that are stratified by their primary groups give the figure above, and allow a bound of 0.07 in place of 0.16.

## Wrong guesses

- Stripes beyond local repair first always proposed `rebuild`. The real test reached that state by killing 3 nodes, where a rebuild cannot run and a restart suffices. The command now depends on whether members are absent. The test runs the proposed commands.
- The test first sent its 320 requests at once. Under the race detector the client's admission control refused up to all of them, which says nothing about a key. It now runs 32 of each kind at once, and repeats such a refusal.
- The most severe problem is not always the next step. With two sites down it is the gateways' failures, an effect. While nodes fail requests, the next step comes from the nodes.
- Removing failed requests from the latency histogram would also have improved the p99 in an outage, by dropping timeouts. A failure counts as at least 5 s instead.

## A lying node

Each member counts by its own reply, so a liar moves a quorum count by one. The test found two ways to hide more:

- Counters were added modulo 2⁶⁴, so a liar could cancel its group's backlog and obtain "healthy". They saturate now.
- The members were compared by epoch and key, and the member list came from the node with the longest. All must now report the same list.

A liar can still raise an alarm, for example by claiming undecodable stripes. Requiring two witnesses would hide real findings, because each stripe has one owner.

## The frozen page

The script skipped its update while text was selected, to let an operator copy. A notice would have left old figures on the screen. It now changes only the nodes that differ, so the selection survives and the rest is current.
