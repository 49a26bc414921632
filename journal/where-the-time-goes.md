# Where the time goes at full size

[The fourth run](#the-fourth-run) has the present table. The sections before it describe the third.

## 600 processes on one machine

At 55ce7038, `dev up --sites 12 --groups-per-site 5 --netns` on 32 vCPUs, with gateways, map servers and a collector, 100,000 secrets and uniform keys. One run.

|Phase|Result|
|-|-|
|Start|14 s, and 21 GiB. Idle, the 600 nodes use 3 vCPUs|
|Quiet, 1,200 operations a second|Read p99 46.2 ms against a floor of 43; write p99 246 against 234|
|A rack of 5 nodes is killed and wiped|Rebuilt in 4.3 s. Read p99 59.8 ms, in 4,311 reads of which the generator started 1% over 8 ms late. No failure|
|The region `west` is cut off for 35 s, goal `site`|No read of 26,690 fails, p99 48.9 ms. 45% of the writes are refused, and 15 of 5,396 are indeterminate|
|It returns|Healthy after 21 s. All secrets read back, with no wrong answer, and the audit is proved|

Nothing needed a fix. But a node has 4,900 items there instead of 1.87 million, so the repair ends before it can delay anything, and the machine could not serve the design load.

## The question for many machines

Does the read p99 hold at 20,000 reads and 4,000 writes a second on 40 million secrets, while full nodes are repaired, when each node has its own CPUs and disk and almost nothing batches? And where does the time go then: in computing, sending, the disk or waiting?

## The table

One run at 807255cb: 600 nodes, 60 gateways and 40 million secrets on 236 virtual machines with 1,082 vCPUs, for 41 minutes and 738 core-hours. `docs/benchmarks-scale.md` at 3ca41fa0 has the layout and every latency window. Each machine sampled `/proc` once a second ([sampler](_scripts/machine-time/sampler.py)). `status` was polled every 3.5 s, which is the resolution of the repair rows.

The shares are means over the phase's machines, up to its 90% mark. "Compute" is user time. "Send" is kernel and interrupt time, which is mostly sockets, the tunnel and wake-ups, but includes the system calls of the store. "Disk" is I/O wait. "Stolen" is time for which the host withheld the vCPU.

|Phase|Took|Limit|Half; 90%; last|Compute|Send|Disk|Stolen|Idle|The last ones|
|-|-|-|-|-|-|-|-|-|-|
|**A read during a rack's repair**|**60 ms; slowest 1% 307**|26; 41|Gateways' own p99: 181; 295; 5,000 ms|17%|39%|1%|11%|32%|Slower machines. One gateway of 60, with 59% stolen, has 63% of the slowest 1%|
|The nodes of 1 vCPU meanwhile||||20%|39%|3%|14%|24%|None stands out: the worst group is asked by 7% of the slowest reads, and any by 3%|
|A write meanwhile|397 ms; over 1% refused|144; 232|||||||The same gateways|
|Rack A, 4 vCPUs a node, 9.7 million items|71 s|4.7 s|64; 71; 71 s|16%|22%|3%|17%|42%|Waiting for others. The last group has members with 54 and 57% stolen|
|Rack C, 4 vCPUs, 10.0 million|117 s|4.8 s|51; 106; 117 s|12%|18%|1%|19%|49%|The same. The last group has five members with 33 to 62%; the first, at 47 s, none above 22%|
|Rack B, 2 vCPUs, 9.7 million|148 s|6.8 s|145; 145; 148 s|21%|28%|2%|21%|28%|No tail. Each group has a member with 45 to 53% stolen|
|Rack D, 1 vCPU, 10.0 million|254 s|11 s|223; 244; 254 s|35%|37%|1%|10%|17%|More work: the last group has a tenth more items. The machines are busy|
|Preload of 40 million, storage machines of 1 vCPU a node|866 s|22 s|Generators: 718; 795; 866 s|33%|33%|1%|11%|22%|Slower machines (correlation with stolen time 0.6). Six slow ones were restarted on idle machines, and the last is one of them|
|Read of all secrets, the same machines|158 s|2 s|Generators: 88; 106; 158 s|25%|33%|1%|11%|30%|A slower machine: 62% stolen, against a median of 7%|

The repair rows count the 45 surviving nodes of the site.

**The limits.**

- A request's limit is its [floor](../docs/load-testing.md#what-is-measured), the round trips that the protocol needs.
- A repair's is 2.7 s of detection and delay, plus the [38 µs of an item](repair-30-seconds.md#roofline) on all vCPUs of the 45 survivors. The default pace deliberately takes 24 s.
- The bulk phases divide the CPU time of a minimal program with the same fan-out, TLS and syncs by the 1,040 vCPUs of nodes and clients: 0.58 ms for a write and 0.05 for a read, at saturation.

**No phase is within twice its limit.** The median read is at 2.3 times, its p99 at 7.5, and the best repair at 15.

## What the machines wait for

**A read waits for a CPU, somewhere on its path.** A UDP echo ran from each client machine to random storage machines. In rack A's repair it exceeded the minimum of its pair by 5.8 ms at the median, 31 at p90, 141 at p99 and 294 at p99.87. A read needs the slowest of 8 replies, so its median should be near the floor plus the echo's p92, and its p99 near the floor plus the echo's p99.87. That predicts about 60 and 335 ms, and the reads took 60 and 307. So the reads are no slower than 8 bare echoes on these machines. The echo shares the vCPUs with the product, so this does not clear the product of causing the queues:

|Load|Busy, storage machines of 1 vCPU a node|Echo p50; p90; p99|Read p50; p99|
|-|-|-|-|
|24,000 a second through gateways|59%|5.8; 31; 141|60; 307|
|The same through the library, without gateways and their background work|57%|3.4; 27; 157|51; 289|
|6,000 a second through the library|41%|1.1; 12; 102|37; 199|

A quarter of the load removes two thirds of the median's excess, and only 40% of the tail's. Stolen time was 14% in all three. On the worst machines it was 60 to 70% for minutes.

Nodes and gateways used about 240 vCPUs at the design load, with the preload's backlog, and the tunnels 120 more. The minimal program would need 47. In a node's profile, system calls are 30% and the Go scheduler 27%, because almost every message arrives alone.

**A repair waits for the slowest member of its group.** On 4 vCPUs the machines were 42 to 49% idle, and the 9 nodes of a group ended within 14 s of each other while the groups differed by 70 s. In a node's execution trace, repair's goroutines waited 32 s for calls to other members in 2 s, 6.6 s of the blocked time were in `claimSlots`, and reads from disk took 0.06 s. Every step binds its spare at all members, so one starved member paces all owners. The rehearsal's group, with at most 27% stolen, took 27 s.

## Hard cases that the run found

|Case|Measurement|Outcome|
|-|-|-|
|Senders repeat deferred uploads|Each collector received 310 to 350 MB/s and stored under 90. With the collectors down, the retries were 22% of a starved node's CPU time, and their allocation drove garbage collection|Fixed in 14b1de9d. Not measured again at this size|
|A slow collector fills its disk|The preload was 15 times the design's writes. One collector's proof stopped after 85 s, with 21 GB of logs and no free space. The others were 5.5 minutes behind after 7.5|Paced since 2dcb37ec. A disk that is already full is a known issue|
|A saturating import beside starved machines spends redundancy|Without any fault, it left 3.4 million stripes handed off, 1.3 million without a spare, and caused 36 million rebuilt items. Starved nodes reached 1.06 GB, and left and rejoined their groups|Open, as the known issue about overload. Nothing was lost|
|Handoffs barely return|200 to 300 a second in the rehearsal. At full size 3.3 million were left at the end|An idle gateway is [faster since 263400be](handoff-returns.md). Under load, it needs one ballot for many keys|
|Renewal does not yield to reads|The rehearsal's probe had a p99 of 70 ms beside it, and 52 without|Kept: it protects against loss|
|A region returns|In the next 20 s, 3.7% of the reads were refused, nearly all at 6 of 40 gateways, while the nodes' user time rose by half|Open, as overload|

The collectors were stopped 8 minutes into the preload and then paused, so every latency window lacks log shipping, and **the audit of this run is not proved**. The gateways ran 7ab088f8 with the first form of the upload fix. All windows have the preload's backlog: I expected it to drain in 10 minutes, and it did not.

Two observations are unexplained. One generator stored almost nothing for 80 s within one key range, on a machine with up to 60% stolen. And `status` counted up to 7 retired holders of a write, where the four racks can account for 4; starved members that left their epochs probably count too, which only causes refreshes.

## The rehearsal

48 machines with 220 vCPUs, 120 full nodes, at 55ce7038, for 62 core-hours. Outside the tested site, five members of one group shared a machine.

|Figure|Result|
|-|-|
|Read p50; p99, quiet and in the repair|43; 130 and 42; 108 ms. Through the library without gateways, 32; 80|
|Echo p50; p99|2.3; 29 ms|
|A full node rebuilt on 4 vCPUs|27 s|
|Failed or wrong|0|
|Audit|Proved, 8 to 19 s behind when sampled, also in the preload of 19,000 writes a second|

It missed the latency target, so by itself it did not justify the full size. I ran that to find the hard cases above. My wrong guess was that its 840,000 handoffs came from the shared machines and would not recur.

## What stands in the way

1. **Messages.** The machines are busy with sending, and a read is 16 messages. Fewer need a relay in each site, which would let one process see a group's shares in transit unless they are sealed for the client. That is a new protocol.
2. **Claims at every member.** A repair that binds a spare at a quorum, without the slowest member, might take the 47 s of rack C's best group instead of 117. That changes the [one-slot rule](one-slot.md).
3. **A starved gateway** can only be avoided by its callers. Each generator here had one gateway; a load balancer that probes latency would remove most of the slowest 1%. That was not measured.
4. **Hosts with less stolen time.** The same code has a p99 of 46 ms with 600 processes on one quiet machine, at a twentieth of the load. Whether the target holds at the full load on dedicated hosts is still unknown.

## The question for the fourth run

With 600 nodes, 40 million secrets and the collectors running throughout, what is the read p99 in a rack's repair, is the audit proved, and what else breaks only there? One machine cannot answer it: it serves a twentieth of the load with 600 nodes, and holds a four-hundredth of the secrets. The third run paused its collectors, had a backlog in every window, and preceded the changes to reads, handoffs and overload. No run has lost 5 members of a full group, or made a backup or a `rebalance` at this size.

## The fourth run

One run at 3ca41fa0, on 239 virtual machines with 1,092 vCPUs, for 48 minutes and 868 core-hours. [The manual](../docs/benchmarks-scale.md) has the layout and every latency window, and [`full-size/`](_scripts/full-size) the scripts. A rehearsal on 8 machines took 7 core-hours; the 4 cores of a local one could not carry its 142 processes.

**The answer.** The read p99 in a rack's repair is 140, 123 and 107 ms, and no request fails there. The audit proves the preload and the three racks, but one of 8 collectors falls 8 minutes behind. What breaks only at this size is everything after the loss of half a group.

The columns and the limits are counted as for the third run. The nodes were polled every second.

|Phase|Took|Limit|Half; 90%; last|Compute|Send|Disk|Stolen|Idle|The last ones|
|-|-|-|-|-|-|-|-|-|-|
|**A read during rack A's repair**|**35 ms; slowest 1% 140**|24; 39|Gateways' own p99: 71; 156; 344 ms|14%|34%|1%|13%|38%|Slower machines. Four gateways, with 34 to 49% stolen, have 83% of the slowest 1%|
|The nodes of 1 vCPU meanwhile||||13%|31%|3%|12%|41%|None stands out: no group is asked by over 5% of the slowest reads|
|A write meanwhile|250 ms; slowest 1% 642|136; 234|||||||Not attributed|
|Rack A, 4 vCPUs a node, 9.4 million items|48 s|4.7 s|45; 48; 48 s|16%|21%|2%|11%|49%|Slower machines. The last three groups each have a member with 30 to 52% stolen; the first two, at 36 and 37 s, none above 27%|
|Rack C, 4 vCPUs, 9.4 million|44 s|4.7 s|42; 44; 44 s|20%|26%|2%|8%|44%|No tail|
|Rack B, 1 vCPU, 9.2 million|133 s|10 s|131; 133; 133 s|35%|43%|1%|9%|12%|No tail. The machines are busy|
|Recovery of a group with 5 empty members, 2.66 million records each|284 s|Not counted|Members: 273; 284; 284 s|18%|31%|1%|8%|42%|No tail. What they wait for was not found|
|Its rebuild of 856,000 stripes|Unfinished after 510 s|230 s, at [3,700 a second](bulk-jobs.md#profiles)||39%|29%|1%|5%|27%|Only 2 of the 60 gateways gave orders|
|Preload of 40 million, storage machines of 1 vCPU a node|990 s, paced|22 s|Generators: 981; 986; 990 s|18%|25%|2%|10%|45%|No tail: each adjusted its concurrency to a common deadline|
|Full backup, the same machines|186 s|2 s|Shards: 151; 164; 186 s|14%|25%|1%|9%|50%|Slower machines: the last three have 18 to 31% stolen, against a mean of 7%. The preload overlapped its first 35 s|
|Increment under load|108 s|Not counted|Shards: 75; 96; 108 s|17%|33%|2%|10%|37%|Slower machines: the last two have 45 and 26% stolen|
|Read of all secrets|196 s|2 s|Generators: 146; 163; 196 s|23%|41%|1%|8%|26%|A slower machine: 43% stolen, against a mean of 7%|

The first row counts the client machines, the rack rows the surviving machines of the site, and the group rows its 10 machines. **Only the median read and write are within twice their limit.** The read p99 is at 2.7 to 3.6 times, and the best repair at 9.

|Figure|Third run|Fourth|
|-|-|-|
|Read p50; p99 in a repair|51 to 60; 289 to 374 ms|34 to 36; 107 to 140 ms|
|Echo p50; p99 in rack A's|5.8; 141 ms|2.8; 57 ms|
|Rack with 4; 1 vCPUs a node|71 and 117; 254 s|48 and 44; 133 s|
|vCPUs of nodes and gateways at the design load|240|173|
|Handoffs; rebuilt items after the preload|3.4 million; 36 million|0; 288,000|

The comparison attributes nothing to one change. The code, the backlog and the hosts all differ, and the echo alone is 2.5 times as fast.

### What stands in the way

1. **The read tail is a starved gateway's.** The median gateway is at 71 to 91 ms. The echo's p99.87, which predicts the slowest of 8 replies, is 136 to 172 ms above its minimum, and the reads' p99 is 85 to 119 above their floor. The idle cluster's echo already has a p99.87 of 35 ms. A load balancer that avoids slow gateways was again not measured.
2. **A rack on 4 vCPUs waits for its own defaults.** The nodes were killed, not silenced, so the repair delay was 11 s, and the pace takes 24 s more. The best group needed 36 s.
3. **On 1 vCPU the machines are busy,** and more in the kernel than in the nodes.

### The audit

|Period|Lag of the most current collector|Of the others, at most|Of the slowest|
|-|-|-|-|
|Preload of 40,000 writes a second|15 to 44 s|53 s|293 s|
|Backup, quiet load and rack A|15 to 62 s|75 s|395 s|
|Racks B and C, and the replacements|16 to 162 s|205 s|449 s|
|From the loss of the 5 members|40 to 171 s|274 s|473 s|

All 8 verdicts were proofs until those members were replaced, and 6 reached past the end of rack C's repair. The loss caused the designed gap in 7 claims. All collectors then proved from 15 s after it, through the region's outage. A state ended at 4.6 to 5.0 GB for 11 million writes, and no disk had under 11 GB free when sampled.

I planned to keep the proof whole by shipping the 5 logs before the wipe. In the rehearsal that still gave the gap, so the run lost them. The slowest collector's bug was fixed while the cluster ran, but I read that only afterwards, and so missed the chance to measure the fix.

### Hard cases

|Case|Measurement|Outcome|
|-|-|-|
|A collector that is once behind stays behind|Above|[Fixed](bugs/paced-rounds-read-ahead-of-uploads.md), but [not measured at this size](bugs/audit-unproved-at-full-size.md)|
|A lagging collector loses minutes of a dead node's log|Two losses 225 s apart became a gap in `secrecy`|[Open](bugs/lagging-collector-loses-logs-of-dead-nodes.md). Its spread to other verdicts is [fixed](bugs/gap-of-one-collector-spreads.md)|
|The automatic rebuild is slow|173,000 items in 510 s, in rounds of about 1,000 stripes. 770,000 stripes were left|[Changed](bugs/automatic-rebuild-is-slow-at-full-size.md), and not measured again at this size|
|`rebuild` took nearly all groups for down|It grew to 15.9 GB in 36 s, rebuilt 24 items in 160 s, and reported 11.2 of 12.7 million stripes in unavailable groups. Each of its 15 parts first asked all 600 nodes for a full page. By inference, those calls timed out, which excludes a node for 200 s|[Changed](bugs/first-scan-window-asks-every-node.md), and not measured again at this size|
|A drain would take 10 hours|41,500 stripes in 5 minutes, beside other jobs|[Open](bugs/bulk-jobs-unfinished-under-load.md)|
|Refreshes hand off while a group recovers|The 5 retired holders exposed all writes of the group. Their refresh made most of 540,000 handoffs, of which the clients' puts explain 75,000. The read p99 was 229 ms meanwhile|Kept: it ends an exposure sooner|
|Retired holders of different sites add up|Three racks in 5 minutes gave 1.8 million writes 3 of them. After the group, 2.4 million still awaited their refresh at the end, the oldest for 16 minutes|As designed; the count fell by 2,000 to 4,500 a second|
|A replacement on 1 vCPU fills slowly|100 s to catch up and over 6 minutes for its items, beside those refreshes|Not examined|
|Starved gateways refuse requests|0.011% of the reads|[Open](bugs/full-size-load-is-refused-in-part.md)|
|A cold start connects all nodes|About 1,200 sockets on each|[Fixed later](bugs/cold-start-connects-all-nodes.md)|

My wrong guesses: that the pull of revoked keys caused those connections, and that the `rebalance` beside it had broken `rebuild`. On 60 nodes, a `rebuild` during a drain finds every stripe whole. The run did not repeat the closed loop, the scale-out or Zipf keys.

## The question for a fifth of the size

Three fixes for the fourth run are unmeasured. Does a group of full nodes rebuild its lost stripes under load, by itself and with `rebuild`? Does a collector stay within 300 s? How fast is a drain? One machine cannot hold the load beside full nodes. But these depend on the size of a group and the load of a collector, not on the number of groups. So 120 nodes with 8 million secrets and one partition suffice, on a fifth of the vCPUs.

## The run at a fifth of the size

One run at f24f5121, on 135 virtual machines with 222 vCPUs, for 49 minutes and 182 core-hours: `create_layout.py DIRECTORY PATTERN 1 1 1`. The preload wrote 10,000 secrets a second, a partition's share of the fourth run. The load of 4,800 operations a second is a node's share, and 80% of a collector's. Two nodes of 1 vCPU in different sites were wiped, and 4 minutes later 5 members of the group with 4 vCPUs.

|Question|Fourth run|This run|
|-|-|-|
|Longest lag of a collector in the preload; after it|293; 473 s|19; 38 s|
|The group records writes again|After 284 s|After about 215 s|
|Automatic rebuild under load|340 items a second|About 2,000, which ended 1,800 stripes a second, refreshes included. Later 1,300 and 570|
|Stripes beyond local repair|770,000 of 856,000 left after 8 minutes|Over 1 million, and no latest version left after 23 minutes. 1,091 stripes of retained versions were left when the run ended|
|`rebuild`|Took the groups for down, and had 15.9 GB|Found its stripes, with 1.3 GB after 20 s. It estimated 24 to 36 minutes, and was stopped|
|Failed or wrong|0.011% of the reads|0 of 7.8 million, and 0 in the read of all secrets|
|Read p50; p99 in the repair of the two nodes|34 to 36; 107 to 140 ms|36; 88 ms|

The 23 minutes are no clean figure. For 7 of them the command [suspended the gateways](bugs/rebuild-suspends-faster-automatic-rebuild.md), which I fixed during the run, by a rolling restart of that group. The last 4 had the read of all secrets instead of the load. Why the rate fell as the backlog did was not examined; the refreshes had sped up by then.

The run does not show that the full size holds. A collector had a fifth of the senders, no gateway was starved, and the hosts withheld 6% on average, and only 2% from the collectors. The drain was not repeated, because its code is unchanged.

**One more observation.** During a rescan, the group's count of lost stripes dipped by 37% for 40 s, and by over 90% after each restart. The state stayed "Action required".
