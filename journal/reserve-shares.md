# Reads beside starved members and hosts

## Problem

With one member of each group stopped for 50 of every 100 ms, the read p99 in a rack's repair was 85 to 159 ms, against 49 to 56. On 600 nodes with starved hosts it was 289 to 374 ms.

## The model

`_scripts/read-model/` runs the real reader, reply time tracker, helpers and placement in virtual time: 12 clients in the reference topology, each with 333 reads a second. Each call has an independent delay. Its p50 and p99 are 1.1 and 7 ms for low noise, 3.5 and 20 for more noise, and 5.8 and 141 for starved hosts, as an echo measured at full size. "Congested" adds a batch delay of 2 ms, and the coordinator's rules for it. Cells are the read p99 in ms and the messages for each read. They are no measurements of machines, and the model charges nothing for a message.

|Case|Before|Frequent delays count|And the reserve|
|-|-|-|-|
|Low noise|47.2, 16.1|47.2, 16.1|47.2, 16.1|
|With the stopped members|67.6, 19.2|47.4, 19.3||
|The same, congested|82.0, 18.4|49.7, 19.2||
|More noise|59.7, 16.8|59.7, 16.8|59.7, 16.8|
|With the stopped members|83.8, 18.6|60.7, 19.5||
|The same, congested|86.3, 16.9|64.6, 19.2|64.6, 19.2|
|Starved hosts|198, 19.1|198, 19.0|104, 24.2|
|The same, congested|260, 16.4|261, 16.4|106, 24.1|

## Frequent delays

Two rules switched degraded reads off when they were needed. Congestion above 3 ms discarded every intermittent delay, and an empty budget asked a mildly late home alone. Both now spare a member that was late in 7 of its last 32 slots of 100 ms. The threshold for "late" already rises with general load, so such a member is an outlier. I had planned to keep at most two estimates of a group, but uniform noise added no message without that limit.

## The reserve

If no member is to blame, no choice of sources helps, and a hedge needs a second round trip. A read then asks for 2 more shares and a fifth vote in both groups. A review's model of the variants gave 142 ms for the whole third group, 130 for one more share, and 106 for this one. Asking for 6 items of both groups gives 76, but sends pieces to clients.

- The first version still ran degraded reads for members with rare delays, and had 134 ms and 26 messages without congestion. Three helpers have more chances of a random delay than one home, so such a read now ignores rare delays.
- Congestion cannot switch it off, because the starved hosts' median of 5.8 ms counts as congestion. The ratio of the p99.5 to the median does: it is about 30 for those hosts and 7 for "more noise". The limit of 12 is a choice between them, and was not tuned. Refusals and the largest batch delay also switch it off.
- If the client's own host causes the delays, the reserve costs its 4 calls and gains nothing.

## A stopped site

With a site stopped for 200 of every 250 ms, the model's read p99 is 74.5 ms, and with that site dead 73.8. Reads already avoid it, and what remains is the distance to their third group. On 16 cores of a shared machine at 2,400/s, it was 104 ms before, and 118 and 76 after. The write p99 was 567, and then 499 and 477, and the rebuilt items fell from 1,682 to 4 and 2. Those are single runs. A put now waits for that site, and could avoid it only by a handoff.

## On real processes

`LOAD_FLAGS="--timeout 2s" scripts/rack-loss-benchmark BINARY DIRECTORY 100000 slow:4800:0 kill:12000:0` on 32 idle vCPUs (AMD EPYC), three alternating runs. The client bounds its dials. No answer was wrong. Cells are milliseconds.

|Case|9205c026|0beec390|Target|
|-|-|-|-|
|Stopped members at 4,800/s: read p99 in the repair|92.7, 92.7, 88.4|54.1, **55.4**, 51.6|55|
|The same before the rack's loss|89.9, 87.5, 85.5|53.6, 55.3, 50.4||
|12,000/s: read p99 before the loss|1,054, 211, 200|191, 176, 163||
|12,000/s: read p99 in the repair|620, 345, 207|**308, 197, 352**|86|
|12,000/s: read p50 in the repair|156, 82, 61|78, 60, 66||

The runs include [the writers' changes](slow-member-redundancy.md). Only the model separates the changes, and the reserve has not run on starved hosts.

- **One run misses 55 ms by 0.4.** It had the most steal time of the three, 3 s. The repair adds at most 1.2 ms.
- **12,000/s misses by far.** A read's call now waits for a batch only while its reply is still expected within 35 ms, because the distant calls set the p99. That can save at most the batch delay of 30 ms, and the p99 before the loss fell by 35 ms between the medians. In the repair the ranges overlap. The p50 is 54 to 60 ms before any loss, against a floor of 15.5, and the rate is near the capacity of 13,000 to 15,000/s. I infer that reads wait for a CPU, which no choice of sources avoids, but did not trace these runs.
