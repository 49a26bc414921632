# The full-size runs

The results of the first run are in `docs/benchmarks-scale.md` at commit `bccd749`, and those of the second at `55ce7038`. The third's are there at `3ca41fa0`. [It and the fourth](where-the-time-goes.md) have their own entry.

## First run

600 nodes on 240 virtual machines, with one vCPU for each node, and 12 client machines of 8 vCPUs. The hosts were shared (steal time of 0 to 24%), and the network was tunnelled by one single-threaded user-space process on each machine. The budget allowed one attempt of about an hour, so each figure is from one run. The rack repair took 619 s, the read p99 was 222 ms quiet and 540 ms in repair, and 30,748 requests were refused.

### Bottleneck 1: packets, not bytes or fsyncs

A pilot with 50 nodes stored 6,500 secrets a second from 10 client vCPUs. The guess that 96 would therefore store 60,000 was wrong. A write is about 152 messages. With 50 nodes they share packets; with 600 each has its own.

|Preload of 600 nodes|Writes a second|Limit|
|-|-|-|
|12 generators of 1,500 workers, random keys|All but one aborted|Admission control refused the excess workers, and a preload gave up after 20 refusals|
|12 of 500, random keys|About 15,000|Each client's tunnel at 76 to 98% of a core; storage machines 40 to 50% busy|
|12 of 250, random keys|About 11,000|Latency|
|240 of 45, on the storage machines|5,600 and falling; some aborted|144,000 connections, and generators that compete with the nodes for their core. Healthy nodes were suspected, and about 114,000 items were rebuilt|
|12 of 1,500, one key range at a time|**43,000**|Client CPU and tunnel at about 70%; storage machines 40 to 80% busy|

`--range-order` gives each generator whole key ranges, so its 1,500 requests in flight use 40 connections instead of 600. Every secret still takes the ordinary write path. The same would speed up a bulk import. It does nothing for real traffic, whose keys are random: that needs fewer messages, such as the relay per site in [CPU per operation](cpu-per-operation.md).

A side effect is that a node's log holds runs of about 4,900 secrets of one key range, which may favour the page cache during a repair.

### 140,082 wrong answers that were the harness's

The first closed loop on 600 nodes reported them, all "not found". Four of its 12 preload shards had aborted as above, and the script started the load anyway. The sample files show that every one of these reads was of a key in those four shards, near or beyond the index of the abort, and that none followed a successful write of its key in that load. A preload now retries for as long as admission control is the reason for the refusal.

### Bottleneck 2: the clients' tunnels at the design load

The estimate from message counts was that 2,000 operations a second would use 40% of a client's tunnel. It used 76 to 95%: at a lower rate fewer messages share a packet, so the cost is not proportional. The quiet read p99 was therefore 222 ms through the gateways, and 80 ms from an idle machine. The gateway that refused 30,069 requests had the busiest tunnel when it was sampled later. The idle probe was added only halfway through the repair, so it has no figure for the first rack's death.

A repeat needs at least twice as many client machines, with fewer cores each. The probe's 80 ms against a floor of 34 ms shows that the nodes' own queues would still miss the target.

### Bottleneck 3: repair on one vCPU

The plan allowed 140 s; the repair took 619 s. In the damaged site the machines were 28% in user code, 52% in the kernel and interrupts, and 10% stolen. A node process got about 44% of a core, against 25% in an undamaged site. Each machine sent 24,000 TCP segments a second against 8,000, and read 12 to 38 MB/s from disk. The kernel profile was led by wake-ups and virtual device notifications. The budget was never the limit. Nothing was changed, for lack of time; larger repair batches under CPU contention are the first thing to try.

### Bottleneck 4: compaction under uniform writes

A node in an undamaged site read 6 MB/s from disk and wrote 7 MB/s, for about 0.4 MB/s of new items. The first guess was `ErasureDelay`, but that is an hour. Every store was at 1.15 times its live bytes, which is the garbage limit, so the probable cause is compaction of segments that uniform overwrites leave evenly and slightly obsolete. That would also explain why repair ran 1.7 times as fast under Zipf keys. A higher limit would trade disk for CPU, and the disk target leaves little room.

### Open findings

- After a clean restart of all nodes, status reported up to 245,843 items awaiting repair and "at least 0 of 16 shares" for about 2 minutes. The count fell to zero without any further rebuild, so the scan counts items as missing that are not, perhaps after an inventory times out.
- Under plain load, a few groups at a time report a stripe that awaits repair, so the cluster is rarely healthy. `bench merge` takes the first unhealthy poll as the fault, and the windows had to be set from the known fault time. The plot joins two runs in the same way.
- 6, 428 and 16 items stayed unrepaired after three losses, while their homes were down. The 6 were repaired after their node's replacement. Status does not say why an item waits; spares used up in the overloaded preloads are the guess.
- Seven survivors of one group of the second rack peaked at 512 to 565 MiB. The cause is unknown.
- The low-space warning of the message log is a percentage, and fired with 24 GB free.

### Not run

The audit was to follow the read-back. The session that drove the run was interrupted for 17 minutes, and the machines had to be returned before the audit's estimated 6 minutes could pass; their logs are gone. The distributed audit is therefore tested only on local clusters. The headroom run, a valid 600-node scale-out run and the comparison of answers between runs were also left out. The pilot and the run used 813 core-hours.

## Pilot for the second run

60 full nodes in 6 sites, at `e9de97f`, with the load per node of the full system: 2,400 operations a second with uniform keys, through 6 gateways on machines of 3 vCPUs. One group had a machine of 4 vCPUs for each node; the others had 5 nodes on each machine of 5 vCPUs. It cost 40 core-hours, and rehearsed every step of the run. Each figure is from one run.

### The read tail is mostly the test bed's

The first run's idle probe saw a p99 of 80 ms against a floor of 34 ms, and the guess was queues in the nodes. That guess was wrong, at least for machines of 5 vCPUs. The probe now had a p99 of 54 ms. A bare UDP echo to the same machines, under the same load, exceeded its minimum by 1.8 ms at the median, 9.6 ms at p99 and 41 ms at p99.9. A read waits for the slowest of 8 replies, so its p99 is near a single reply's p99.9. In an execution trace of a node, all goroutines together waited 171 ms in 8 s for a processor, and 43 ms in 15 s for locks.

With 400 operations a second on each gateway instead of 2,000, the tunnels were 44% busy, and the gateways' read p99 was 61 ms against a floor of 51 ms.

### Where a node's CPU goes

|State|Cores|Largest parts|
|-|-|-|
|Quiet|0.17 to 0.22|Socket reads and writes 27%, reads from the store 20%, the store's writer 16%, scheduler 14%, allocation 11%, sweep 7%, compaction 4%|
|Repair|0.6|Contributions 22%, scan 9%, flushes 9%, bindings 6%, sums 6%; across these, reads from the store 21% and allocation with collection 17%|

Reads that missed the page cache ran on the connection's goroutine, and delayed its later requests. Compaction, the first run's bottleneck 4, cost disk bandwidth but little CPU.

### Repair was bound by latency, and by the yielding on one processor

|Hardware|Items a second, one group|Machines busy|
|-|-|-|
|4 vCPUs for each node|15,000 to 32,000|51%|
|5 nodes on 5 vCPUs|7,000 to 9,000|87%|
|The same with `GOMAXPROCS=1`|2,000 to 3,500|61%|
|The same, onto a replacement after a partition, from the queue instead of the scan|2,400|70%, beside a read of all secrets|

- With 4 vCPUs, fewer than 3 batches were in flight on a node, and each waited for several round trips of 1.5 to 3 ms.
- On shared machines, the kernel took more time than the nodes. A rebuilt item seemed to cost 5 TCP segments, but that count was [the tunnel's](#bottleneck-6-repair-bytes-through-the-tunnel).
- With one processor, repair held its only slot during cold reads and paused under contention, so it left the machine idle. That rate matches the first run's 2,200 a second for each group.

The second run therefore leaves `GOMAXPROCS` at the machine's vCPU count.

### False reports

- After three groups restarted at once, status reported 420,798 missing items for 15 s, with every node up.
- After a partition of 15 s in mid-repair, a group reported 552 stripes as beyond local repair. The count fell to 6 within 5 minutes, without a rebuild.

### Second pilot

The same layout and load at `137fed4`, after the changes to repair and to the store that the first pilot prompted. They were measured only together. It cost 26 core-hours.

|Figure|First pilot|Second pilot|
|-|-|-|
|Preload, secrets a second|10,200|12,400|
|Repair with 4 vCPUs, items a second|15,000 to 32,000|42,000, near the byte budget|
|Repair with 5 nodes on 5 vCPUs|7,000 to 9,000|26,000|
|Resident memory after the preload|About 400 MiB|291 MiB|
|Disk writes of a quiet node|7 MB/s|3 MB/s|

Both pilots showed a read p99 of 80 to 110 ms in the first 25 s of their load, and about 55 ms afterwards. The delays between the sites had been switched on after the gateways had measured their round trips, so the probable cause is that they selected groups by stale values. The run restarts the gateways after that step.

## Second run

At `6e07ead`, on 222 machines with 936 vCPUs, for 50 minutes and 783 core-hours. One site had 4 vCPUs for each node, so that one run shows repair on both kinds of hardware, and the power cut reached the disks of all its nodes. Software and hardware both changed, so the comparison attributes nothing to a single change.

|Figure|First run|Second run|
|-|-|-|
|Preload, secrets a second|43,000|77,000|
|Quiet read p99, uniform keys|222 ms|111 to 133 ms|
|Idle probe's quiet read p99|80 ms|51 to 58 ms|
|Rack repair with one vCPU|619 s|311 and 316 s|
|Read p99 in that repair|540 ms|230 ms|
|Refused in that repair|30,748|0|
|Peak resident memory|565 MiB|536 MiB|
|Restart|21 s|9.6 to 12.2 s|
|Read of all secrets|585 s|150 and 156 s|
|Audit|Not run; 6 minutes estimated|117 s|

### Bottleneck 5: the slowest machine

The pilots' gateways had a read p99 near 55 ms, and 60 gateways at the same rate had 133 ms. Each had 600 connections instead of 60, which raised its machine from 52 to 68% busy. The rest follows steal time: the p99 of a gateway was 54 to 69 ms with at most 1%, and over 100 ms for 11 of the 60, with 5 to 42%. One machine in 60 is more than 1% of the requests, so it sets the merged p99. The quiet p99 under Zipf keys was 162 ms in one window and 272 ms in a later one, in which two gateways had 35 and 54% of steal time, while the probe stayed at 53 to 58 ms. A ratio of repair to quiet over all gateways therefore says little: rack A's 0.86 is noise, and the probe's 1.06 and 1.12 for racks A and D are the better figures.

Repair has the same property. Every step needs its helpers, so a group runs at the pace of its slowest member. Rack A's groups rebuilt 17,000 to 33,000 items a second, against 42,000 in the second pilot, and the slowest had two members with over 40% of steal time. Selecting helpers by their recent latency was not tried. The 60 s target needs 39,000 a second after the 13 s of detection and delay.

### Bottleneck 6: repair bytes through the tunnel

The second pilot predicted 87 s for one vCPU, and the run took 311 s. The pilot was not equivalent: 5 members of the group shared a machine, so 4 of 9 transfers stayed on loopback, and a member could use its neighbours' idle vCPUs. In the run, the five groups together rebuilt 31,000 items a second on 45 vCPUs. The five nodes of a machine got 2 vCPUs together. The tunnel process took 0.67, and the kernel's threads for the virtual devices much of the rest.

A machine sent 60,000 TCP segments a second, which looked like small repair messages. The sockets' counters refuted that: the product's own connections had sent 12% of the segments. The rest were the tunnel's, which carries each packet over two more TCP connections, one with an MTU of 1,400. The segment counts in the first run's bottleneck 3 probably include these too.

### Bottleneck 7: clients at saturation

Scale-out was 71% of linear at 300 nodes and 57% at 600, and the full cluster served 103,500 operations a second against the target of 120,000. In each case the client machines were saturated first, with half of their time in the kernel and 12 to 18% stolen. This is bottleneck 1 again, and it needs fewer messages per operation. Empty nodes without delay reached the target, with 123,200 reads and 24,700 writes; that is not the design's condition, and the docs do not count it.

### Open findings

- **Spares run out after earlier faults.** Racks A, B and C left no item waiting. Rack D, in the site that had lost rack A, a group's network and its power, left 739. `status` now names the reason, and the replacement repaired them.
- **A handoff waits for a dead home.** 1,905 stripes did not return while racks B and C were down, although their groups had spares. They returned when the racks were replaced. They were readable meanwhile.
- **Memory.** 13 of the 14 nodes above 512 MiB were in the site of racks A and D, and held a spare's items beside their own. The peak was 491 MiB before rack D and the closed loops; which of them raised it is unknown.
- **The hottest path.** With Zipf keys at 99,000 operations a second, 1.3% of the writes ended as indeterminate. The same path at the reference load, with about 200 writes a second, had at most one.
- **A restart outlasts the repair delay** of 10.7 s in two of three cases with one vCPU, and then starts a repair.
- During the further faults, one group briefly reported up to 22 stripes as beyond local repair. The count returned to zero without a rebuild.
- The preload caused 482,000 rebuilds for its 1.12 billion items, probably where a busy node answered late and a spare took the item.

A cluster with 4 vCPUs for every node was not measured.
