# Speed at the limits

## Problem

On a quiet machine the main job was near its floor. It collapsed under a client that dials without bound, doubled its read p99 beside slow members, and spent redundancy on them. This entry measures all changes against that together, and these give each one's own gain:

- [Connection storms](connection-storms.md), and [a window for reads and one for writes](admission-windows.md)
- [A slow member costs no redundancy](slow-member-redundancy.md), and [reads beside starved members](reserve-shares.md)
- [Batches of returning handoffs](handoff-returns.md#batches), and [repair beside slow members](repair-beside-slow-members.md)
- [Writes wait while reads queue](saturated-writes.md)

The first baseline, of 33dad620 with the generator on the servers' cores, had a capacity of 13,094, 13,990 and 15,396 a second. Beside slow members its read p99 was 159, 96 and 85 ms, with 46,057, 48,073 and 58,247 rebuilt items. It served 5.5, 4.1 and 5.7% of the reads at 12,000 a second, and 10.8, 14.5 and 14.2% in 10 s at 16,300.

Two results changed no code. A gateway's profile is flat, with sockets at 20%, allocation at 7% and no function of the project above 1.3%, so the transport and the codec stayed. And at 6,000 a second on 16 shared cores with bounded dials, Zipf 1.2 and 2 failed no request, which pointed to the connection storm as the cause of a hot burst's timeouts. The runs below leave that open at 12,000.

## Result

120 nodes in 12 delayed sites on an idle machine with 32 AMD EPYC vCPUs, 100,000 secrets, 5 reads to 1 write, and an HTTP/1.1 client that dials without bound and has a timeout of 2 s. Cells list three alternating runs, and the steal time of each in vCPU-seconds in brackets. No answer was wrong. [`run.sh`](_scripts/machine-time/run.sh) runs `scripts/rack-loss-benchmark`. It samples every thread each 2 s, which may add to the tails.

The generator shares all cores, and no request failed: `kill:4800:0 slow:4800:0 site:4800:0 none:0:0`.

|Case|33dad620|ef36e2b4|Target|
|-|-|-|-|
|Read p99 in the repair at 4,800/s, ms|61.9, 57.7, 51.0 (36, 6, 1)|56.0, 53.1, 55.0 (9, 1, 1)|52, **missed**|
|The same before the loss|63.0, 55.6, 50.1|56.9, 51.7, 49.9||
|Write p99 in that repair, ms|325, 297, 292|335, 298, 331||
|With one member of each group stopped for 50 of every 100 ms: read p99 in the repair|98.6, 95.6, 92.9 (4, 6, 4)|64.2, 55.9, 62.1 (3, 3, 2)|55, **missed**|
|The same before the loss|89.0, 87.3, 84.5|52.6, 52.4, 52.2||
|Rebuilt items there|46,883, 46,865, 50,941|29,931, 30,087, 30,357|The dead node's, met: about 30,400 by the count of writes|
|A site stopped for 200 of every 250 ms: read p99|114.5, 79.9, 78.8 (1, 0, 1)|76.5, 75.7, 76.0 (7, 2, 1)||
|Write p99 there|648, 529, 523|457, 452, 452||
|Rebuilt items there|3,476, 2,354, 3,231|17, 25, 178||
|Capacity, a second|14,965, 14,720, 15,115 (2, 1, 1)|15,216, 16,072, 15,822 (6, 1, 1)|17,000, **missed**|

Two more runs of e832f2ca without the sampler, with at most 2 s of steal time, had a read p99 in the repair of **53.4 and 52.4 ms**, and **58.9 and 54.1 ms** with the slow members. Time did not permit a third. On another idle machine, with two losses each and 14 to 19 s of steal time, 33dad620 had 71.7 and 58.6 ms, and e832f2ca 54.9 and 55.4. With the slow members they had 96.2, against 56.9 and 59.5.

The servers have 24 vCPUs and the generator 8: `none:0:0 kill:12000:0 surge:16300:0 surge:21000:0 surge:12000:1.3`. A surge starts without a connection, and lasts 30 s.

|Case|33dad620|e832f2ca|Target|
|-|-|-|-|
|Capacity, a second|13,443, 14,708, 14,252 (18, 5, 6)|14,656, 14,354, 14,799 (0, 2, 0)||
|Read p99 in the repair at 12,000/s, ms|Aborted twice, 277 (6)|222, 249, 206 (2, 5, 1)|86, **missed**|
|Failed requests in that run|Aborted twice, 32,371|96 refused writes, 0, 0|0, **missed** once|
|16,300/s: reads served, %|55.1, 78.5, 66.4 (15, 10, 1)|61.4, 77.8, 88.0 (5, 3, 2)|99, **missed**|
|In the first 3 s; later|8, 9, 8; 60, 86, 73|30, 10, 31; 65, 85, 94||
|Worst read p99 of the last 10 seconds, ms|2,000 in each|1,428, 786, 760||
|21,000/s: reads served, %|17.9, 1.6, 0.6 (4, 37, 5)|43.2, 48.9, 64.5 (4, 2, 17)|99, **missed**|
|In the first 3 s; later|3, 3, 3; 20, 1, 0|6, 5, 6; 47, 54, 71||
|12,000/s with Zipf 1.3: reads served, %|37.6, 67.1, 91.2 (25, 4, 0)|89.7, 92.6, 85.1 (22, 2, 65)||
|Writes served there, %|20, 37, 66|37, 50, 28||
|Failures at 4,800/s, from 3 s after each surge's generator was replaced|0|0|0, met|

In the aborted runs, the generator had no file descriptor left to kill the rack. Its limit of 20,000 [also fails dials in surges](#what-stands-in-the-way).

The default cluster of 50 nodes, with `starved-nodes-spend-redundancy` and `scripts/vault-comparison`. The host withheld 690 vCPU-seconds in the first run of 33dad620 and of Vault, which makes its speeds void, and at most 4 in the others.

|Case|33dad620|e832f2ca|Target|
|-|-|-|-|
|An import of 15,000 secrets beside starved nodes: handoffs|6,464, 8,906, 8,217|2, 5, 5|Under 150, met|
|Stripes without a spare|5,163, 0, 1,865|0, 5, 3||
|Rebuilt items|9,588, 2,725, 10,732|337, 475, 380||
|The import, s|21.5, 7.7, 11.5|10.9, 10.6, 10.5||
|The mix on 16 vCPUs, a second. Vault 2.0.1 served 11,431, 13,687, 12,356|8,588, 17,036, 16,494|13,668, 17,178, 16,766|2 × Vault, **missed** at 1.4|
|CPU time of an operation there, µs. Vault took 684, 594, 634|1,442, 927, 935|1,050, 921, 914||

[Handoffs return](handoff-returns.md#batches) at 864, 1,046 and 967 a second against 304, 272 and 348, with a read p99 of 156, 126 and 146 ms. That **misses** 1,333 and 60 ms.

## Where the time goes

The run with the median read p99 of each case, or the median throughput or share of served reads. Shares are of all 32 vCPUs, in 6 s near the end of the load, which in a surge can include some of the wait for its last requests. "Send" is kernel and interrupt time, and "disk" is idle time with a pending I/O. The limit is the reads' floor, the round trips that the protocol needs: 15, 39 and 43 ms at p50, p90 and p99. The last two columns give the vCPUs in use, and the threads that waited for one.

|Case|Build|Read p50; p90; p99, ms|Compute|Send|Disk|Stolen|Idle|Nodes; gateways; router; generator|Their waiting threads|
|-|-|-|-|-|-|-|-|-|-|
|Repair, 4,800/s|Before|29; 46; 58|34%|37%|25%|1%|3%|10.3; 4.3; 3.5; 1.1|22; 12; 3; 4|
||After|29; 45; 55|34%|41%|22%|1%|3%|10.9; 4.5; 3.8; 1.2|25; 13; 2; 3|
|With slow members|Before|38; 61; 96|39%|39%|18%|1%|3%|11.9; 4.3; 3.5; 1.1|31; 15; 3; 7|
||After|30; 46; 62|34%|42%|21%|0%|3%|11.1; 4.5; 3.7; 1.1|26; 14; 2; 5|
|Closed loop|Before|85; 169; 360|53%|34%|5%|0%|7%|14.4; 5.9; 3.7; 1.4|40; 20; 3; 23|
||After|71; 146; 265|52%|37%|2%|0%|10%|13.7; 6.5; 3.8; 1.6|32; 19; 2; 22|
|Repair, 12,000/s, 24 + 8 vCPUs|Before|76; 159; 277|50%|30%|2%|0%|18%|12.2; 5.0; 3.0; 2.6|45; 20; 5; 1|
||After|57; 117; 222|50%|28%|1%|0%|21%|11.9; 5.2; 3.1; 2.5|38; 19; 4; 1|
|21,000/s, 24 + 8 vCPUs|Before|Most time out|50%|25%|11%|2%|11%|6.8; 5.1; 3.2; 7.4|20; 13; 2; 0|
||After|Half time out|52%|24%|1%|0%|23%|10.7; 5.5; 2.4; 3.7|41; 17; 5; 0|

At 4,800 a second the read p99 is within 1.5 times its limit, and at 12,000 it is at 5 times. The slowest reads were not traced.

## What stands in the way

- **4,800/s: waiting for a CPU.** Three quarters of the machine are busy, and over 40 runnable threads wait at any time. The generator alone starts 1% of its reads 4 to 5 ms late, and the miss is 1 to 4 ms. The old and new ranges overlap, so this row has no gain. In the two runs with 1 s of steal time, the repair added 1.4 and 5.1 ms, against 0.9 in the one such run before.
- **Slow members: the repair.** They now add at most 2.3 ms before the loss, but the repair adds 3.5 to 11.6 ms. [An earlier series](reserve-shares.md#on-real-processes) had at most 1.2, and 54.1, 55.4 and 51.6 ms. It preceded [the delay of writes](saturated-writes.md), bounded its dials, and had no sampler and no earlier loss. Without the sampler, the repair added 3.3 and 3.7 ms. Which of the other differences matters is unknown.
- **12,000/s is 82% of the capacity of the 24 vCPUs.** About 60 server threads wait, the read p99 is 189 to 537 ms before the loss, and the generator starts 1% of its reads 63 to 78 ms late.
- **Surges: the caller's CPU time, and then its descriptors.** In the first 2 s of the load its 8 vCPUs are 80 to 100% busy, those of the servers 65 to 92%, and it starts 1% of its reads 0.3 to 1.5 s late. But near the end it uses 3.3 to 4.0 vCPUs, no more than one of its threads waits, and at 21,000 a second reads still fail. Gateways refused only 4 to 8% of those failed requests, and still served 870 to 1,400 writes a second. I first concluded that writes are not shed enough. [Runs that kept the errors](connection-storms.md#ignored-dials-use-up-the-callers-descriptors) show that most failed reads are never sent, because the dials that gateways ignore use up the generator's 20,000 descriptors. Four generators got 99.999% of their reads at 16,300 a second, and 41 to 49% at 21,000, where they lacked CPU time. Those runs had 30,000 secrets, surges of 15 s and another machine, and one generator got 98.4 and 80.8% there. At 16,300 the ranges of both builds in the table overlap.
- **Capacity: CPU time.** 87 to 89% of the machine is busy, and an operation takes about 1,800 µs. The profile is flat, and [the known changes of a node](saturated-writes.md#what-stands-in-the-way) add up to 7%.
- **Vault: CPU time too.** The mix did not change. Twice Vault's median allows about 640 µs for an operation, which takes 920, so it needs fewer messages.
