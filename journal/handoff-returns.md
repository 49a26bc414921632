# The pace of returning handoffs

## Problem

A site's outage under the design load leaves 1,333 handoffs a second. They should return 5 times as fast, without delaying reads. A
review had seen their return raise a read p99 from 50 to 1,060 ms on shared cores.

I ran 60 nodes on 4 cores, with 3,329 handoffs and no clients. It showed two things:

- **For 16 s after the site's restart no stripe returned, and all 4 cores were busy.** The profile had prepares, accepts and commits. The
  site was reachable but catching up, so it refused every item, and each refusal caused the empty ballot that informs a home. Those ballots
  competed with the catch-up for which they waited.
- A return cost 14 ms of node and 2.6 ms of gateway CPU time, where a put cost 19 and 5. So 5 times the rate of their creation is 1.2 times
  the write load. A fixed pace is either below that or takes capacity that a cluster may not have.

## Options

|Option|Result|
|-|-|
|16 stripes in a step, and twice its time idle|The former rule. It slows only once queues have doubled the step's time, and 400 owners decide alone|
|Each owner adapts to the time of its ballots|Not built. That time differs by 100 ms between keys, and the delay to detect is 2 ms|
|One ballot for many keys|Not built. It is the only large saving, and a new register protocol|
|One `describe` call for many stripes|Not built. They are 20 of about 230 messages|
|**The gateway admits the ballots through the throttle of bulk jobs, and owners follow by their step size**|The gateway already measures the queueing of client calls, its own included|

An owner also asks a primary group whether it is catching up, once after each failure and at most once a second.

My first limit was 1,024 ballots, with a floor of 16 on each gateway. That floor alone saturated a small cluster without delay
between its sites (read p99 32 ms quiet, 274 ms in the return, on 4 shared cores), so the limit is 256. A ballot also waited for its slot
within its own timeout. Behind a long queue each would have started just before that, which I found by reading.

During an outage each owner read the record of every queued stripe every 4 s. It now reads at most 5,000 a second.

## Results

**The target is not shown, and neither is a gain.** `scripts/handoff-benchmark BINARY DIRECTORY 36000 3600 22`, 120 nodes on 32 vCPUs,
one run each. The host withheld much CPU time, and far more in the second run, whose reads were slow before any return.

|Pace|Steal, CPU-s|Stripes a second; the target is 1,000|Read p99 quiet, during the restart, during the return, ms|
|-|-|-|-|
|The former rule, on `3353e12`|82|755|56, 78, 294|
|`3353e12`|289|338|63, 1,600, 569|

No request failed, and no answer was wrong. Three later runs of `263400be` with 2 to 43 s of steal [confirmed the rate](../docs/benchmarks-repair.md#return-of-handoffs): 337, 315 and 330 a second, at a read p99 of 85 to 105 ms. So the throttle has under half of the former rate, and a third of its p99. The former rule was not run again.

## A backlog on many machines

On 48 virtual machines (120 nodes, 12 gateways, 8 million secrets, `55ce7038`), a closed-loop preload beside 25 to 39% steal time left
840,000 stripes handed off and 209,000 without a spare. With no client, 200 to 300 stripes a second returned, on half-idle machines.

**The returns waited for the throttle.** In a gateway's execution trace of about 2 s, ballots ran for 11.5 s in all and waited 24.6 s for a
slot. That is 5 or 6 slots of 256, and the floor is 4. The floor gives 12 × 4 / 0.24 s = 200 a second. The owners' steps only follow that rate.

In 25 probe rounds of two traces under client load, the median group was 1 to 3 ms late, and the highest group 2 to 38 ms. The slot count
falls if over a quarter of the rounds exceed the limit. The ambient delay should cover such jitter, but above the floor it only decreases, and
so tends to the minimum. The earlier test of jitter used 4 to 11 ms, which has no tail. Replayed in random order, those rounds give a mean of 24
slots, not 5, so the replay lacks something: probably their correlation, or the delay that the job itself adds.

**Renewal ran at its designed rate,** the peak backlog in 10 minutes: 209,000 / 600 s = 350 a second. It does not use the throttle, and
falls to a tenth only above 100 ms of congestion, so it does not yield to the read p99.

One library client on a machine of its own shows the cost of both, once each, beside 4,800 operations a second:

|Background work|Read p50/p99, ms|
|-|-|
|370 refreshes and 200 returns a second; the load uses the gateways|32/70|
|None; the load uses the library|30/52|

The p99 through a gateway did not follow its own share of that work: 95 ms at 3,500 background packets a second, and 87 at 14,300, in different
sites. The gateway's CPU profile is flat, with 33% in system calls. A wrong guess was that the dealers' own CPU time delayed their reads.

|Option|Result|
|-|-|
|**A gateway without clients takes the least of its last 3 measurements**|Built. In the replay, 230 slots instead of 24, and 45 where a queue starts at 50|
|That filter, or an unbiased ambient delay, in every gateway|Not built. The spikes are the clients' p99, which is too high already at the floor|
|Without clients, tolerate the maximum of 32 ms|Not built. A gateway cannot see library clients, or those of other gateways|
|Idle means no operation at all|Wrong, found by reading: a gateway can read its earlier token table each second. Up to 3 operations in 0.5 s are idle|
|Renewal shares the throttle|Not built. Its floor is about 13 refreshes a second for each gateway, and a node's backlog has one gateway. The largest group's 87,000 stripes would take about 11 minutes with 10 gateways, and 2 hours with one. The loss figures assume 20 minutes. Returns would also fill the queue ahead of it|
|A throttle for each primary group|Not built. Writers hand off the stripes of the slow groups, so those would be throttled all the same|
|Start 16 or 32 renewals together|Not built, for lack of a measurement of the bursts' effect on reads. It saved [23 to 42%](bulk-jobs.md#profiles) of the nodes' time in a bulk refresh|

`scripts/idle-return-benchmark BINARY DIRECTORY 30000 1000`, 120 nodes on 32 vCPUs, 10,000 handoffs, three alternating runs with 3 to 12 CPU-s of steal:

|Gateways without clients|Before|After (`263400be`)|
|-|-|-|
|Stripes a second, no client|459, 447, 414|716, 700, 643|
|Stripes a second, beside 1,000 library reads a second|477, 522, 685|537, 794, 804|
|Read p99 of those clients, ms|93.7, 95.5, 93.9|94.3, 87.6, 93.2|

The 700 covers only 2 s, because the backlog ended. The ranges of the second row overlap. No answer was wrong. The script takes no p99 without
returns, and the change has not run on the virtual machines.

### What stands in the way

The target at this size is 1,333 stripes a second. At 16.6 ms each, that is 22 of 32 cores, before any client. On the virtual machines, 570
background operations a second left the machines with 5 nodes 39 to 73% idle, with up to 30% steal. Each has over 200 messages, and at these rates nearly each message
has its own packet. So no throttle reaches the target and keeps the read p99. That seemed to need one ballot for many keys, which is a new protocol; [batches](#batches) do without.

Some refreshes failed with `group N has N of the N items of stripe N`. The cause was not established. A return that ends between the dealer's
reading of the record and of the items would give that error, and such a secret is listed again after 4 s.

## Batches

A packet and a sync cost far more than a message in them, and a review found puts of one key range 4 times cheaper if 64 run together. Each key
keeps its ballot and its checks, so the protocol is unchanged.

|Option|Result|
|-|-|
|**A worker starts up to 32 returns together, with one `describe` request for each node**|Built. Owners and workers both prefer keys with equal voters. On a shared machine a return cost about 4.5 ms of CPU time, by the difference to the load alone. The former figure was 16.6|
|Batches under the former throttle (not committed)|500 to 840 a second on a noisy machine, although it already ignored single delayed probes. I attributed that to its limit of 2 ms, which the slowest of 12 groups exceeds with capacity to spare|
|**A rate for each gateway, and a limit of 10 ms for a standing queue**|Built: 128 a second with clients, 400 without, and 4 while it delays or refuses them|
|Each node uses its nearest gateway, at 200 a second (`c757e861`)|1,100 to 1,560 a second for the first two thirds, and then 600. A few sites hold most handoffs, so 3 gateways had the rest|
|**Steps rotate through all gateways (`cf42c98a`)**|Built. The rate stays even until about the last quarter. A retry also reaches another gateway|
|The first batch size, 64|Not built. Bulk jobs use 32, and a batch occupies each voter at once|
|Batching the `describe` of a receiver, and of a former holder|Not built. The first is only for items of spares, and the second was batched already|

`scripts/handoff-benchmark BINARY DIRECTORY 100000 4800 28`, 120 nodes and the generators on an idle machine with 32 vCPUs, about 20,000 handoffs, three
alternating runs. A second generator adds 480 reads a second of secrets without a handoff. No request failed, and no answer was wrong.

|Figure|`33dad620`|`9b6313c2`|Target|
|-|-|-|-|
|Stripes a second|304, 272, 348|864, 1,046, 967|1,333, **missed**|
|Read p99 before the outage, ms|51, 65, 50|51, 51, and 5,000 while the host withheld CPU time||
|Read p99 while the site catches up, ms|93, 91, 122|77, 94, 99||
|Read p99 in the return, ms|146, 142, 103|156, 126, 146|60, **missed**|
|The same, of secrets without a handoff|106, 93, 72|128, 118, 136||
|Busy vCPUs in the return|23 to 26|24 to 26||

So returns are 3.2 times as fast at the same CPU time, and delay unrelated reads more than before, for a third of the time. An earlier series of six runs
is void: the host withheld about half of the CPU time, and both versions had a p99 of 250 to 5,000 ms before any outage.

### What stands in the way now

- **The machine is full.** With the generators it has 25 or 26 of 32 vCPUs busy under this load before any outage, and no more during the return, when queues enlarge all batches. The
  gateways' rates would permit 1,500 a second. I did not record whether the standing queue or the signal of overload held them below that.
- **The read p99 is above 60 ms before the first return,** at 77 to 122 ms. A fifth of the secrets then have a handed-off stripe, and a read that asks its primary group needs a second
  round trip. In the fastest run the p99 fell with the backlog, to 68 ms at a tenth of it. A slower return thus cannot meet the target either. A reader would have to
  ask a third group at once while a group has handoffs.
