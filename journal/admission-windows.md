# A window for reads, and one for writes

Continues [refusal-priority.md](refusal-priority.md), and belongs with [connection-storms.md](connection-storms.md), which has the result of both.

## The problem

One limit served both classes, each of which could use half of it. It was reset whenever pings looked fine, its lower bound followed its own throughput, and a write was settled outside it. A write costs as much as 10 reads, so refusing a quarter of the writes absorbs an excess of 20%.

## The design

- **Each class has a window that follows only the congestion.** At 1 + x times its target, a window settles at a reference divided by x. The additive term makes all gateways converge to one window, and replaces the lower bounds from the throughput history. There is no reset.
- **The congestion is the median delay of the replies,** not of the pings. A gateway gets thousands of replies a second and tens of pongs, so it follows in about 100 ms. Slow members, one slow site, a distant route and a region that does not answer do not move it. Writes also count a quarter of their own calls' delay, which includes a sync.
- **Reads aim at 200 ms, and writes at 100.** Writes aim at 50 ms while they are shed, and at 25 while callers lack connections.
- **Operations wait until the callers show an open loop,** by a growing backlog or by timeouts. The class is then shed: its queue is a quarter of its window, and the rest is refused on arrival.
- **A gateway takes one slot for a whole request,** before it logs it. The request is thus never refused later, and keeps the slot while it is settled.
- Handoff returns and renewals fall to their minimum rates above 50 ms, before any write waits. Token changes are exempt, and failover, fences and repair do not pass the limiter.

## What was tried

One run each, with 120 nodes in 12 sites on 12 vCPUs of a shared machine, and the generator on 4. The capacity moved between 6,500 and 7,900 a second, so only large differences count. Open loops dial without bound, start cold, and last 10 to 12 s. The variants were switches of one uncommitted build.

|Target of writes, ms|Closed loop of 2,400: writes a second, refused|6,000 a second: writes served|10,000 a second: reads served, writes a second|
|-|-|-|-|
|No limit|1,082, 0|99.6%|72%, 449|
|20|||100%, 1,045|
|25, always|1,051, 16%|89% (with a rack's repair)||
|40|1,298, 7%||98%, 1,153|
|50|978, 12%|94%|11%, 1|
|100, and 25 while callers lack connections|1,098, 4%|93%, and 97% in the last 5 s|97%, 1,225|

**The first guess was one low target, and it refused writes below the capacity.** The congestion hardly depends on the load, because idle time goes into smaller batches: at a target of 25 ms, 900 writes a second were served beside 5,000 reads, and 1,000 beside 9,200. A high target alone needs so many connections that a cold start fails. Hence the three targets.

|Also tried|Seen|Now|
|-|-|-|
|Pings as the signal|895 writes a second against 1,045|Replies|
|Reads follow the latest median|A pause of one gateway halved its window, and 8% of the reads were refused on 3 noisy vCPUs|The least of 400 ms|
|Shedding after a wait of 500 ms with growth|4 of 12 gateways shed a closed loop while it connected|1 s|
|A window changes only while operations arrive|It stayed at 21 through an idle time|It recovers then too|

With the library instead of a gateway, 512 writers on 4 shared vCPUs stored 690, 828 and 917 secrets a second before, and 860, 782 and 962 after.

## Costs

- Once reads alone exceed the capacity, each gateway runs only 4 to 10 writes. They had half of the limit before.
- If most syncs take over 400 ms, writes are throttled although no queue causes that.
- A closed loop whose writes wait for over 1 s while it connects can be shed, and then stays so. Its throughput does not fall.
- A load that only the longest queues can serve stays shed after a burst, because shedding aims lower.
