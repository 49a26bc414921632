# Writes wait while reads queue

## Problem

120 nodes on 32 cores served 13,500 to 15,400 operations a second in a closed loop, against a target of 17,000. `perf` at 6e39494b, with 120 nodes in 12 delayed sites on 16 cores of a busy guest (AMD EPYC), 40,000 secrets and 5 reads to 1 write, one run each:

|Share of the machine, %|Saturated, 5,900/s|2,400/s|
|-|-|-|
|Nodes|43|38|
|Gateways|24|19|
|Delay router|14|14|
|Kernel workers, nearly all for syncs|9|10|
|Generator, collector and software interrupts|7|6|
|Idle|4|12|

|Share of the nodes, %|Saturated|2,400/s|
|-|-|-|
|Handlers|45|34|
|Sockets, TLS and frames|21|24|
|Scheduler, polling and the monitor thread|12|At least 15|
|The store's writer, with the replies that it encodes|10|11|
|Across those: allocation; the codec of proposals; reads of the store|8; 7; 7|8; 5; 4|

The handlers are thus 19% of the machine, and no function of the project has 2% of a node. The roofline of work on them is a gain of 23%, if they cost nothing. Syncs, packets and their wake-ups are over 40% of the machine even without the gateways, and their number depends only on how long messages wait for each other.

## Options

Commit b77180ea switches the delays of writes in a running cluster. 120 nodes on an idle guest with 32 vCPUs, 60,000 secrets, three clusters, windows of 3 s in random order. Latencies are means over a window's seconds.

|Delay of each call of a write|When|Closed loop, thousands a second (6 windows)|Syncs an operation|Read p99 at 12,000/s, ms|
|-|-|-|-|-|
|None||13.2 to 15.3, mean 14.4|1.0 to 1.2|185, 230, 151|
|36 ms for its sync|While pings show congestion|14.7 to 15.5, mean 15.0|0.7 to 0.9|180, 370, 178|
|That, and 30 ms for its packet|The same|13.8 to 16.7, mean 15.3|0.7 to 1.0|165, 198, 156|
|36 ms for its sync|Always|15.1 to 16.3, mean 15.5|0.4 to 0.6||
|**That, and 30 ms for its packet**|Always|||**129, 123, 104**|
|That, and 15 ms for its reply's packet|Always|15.2 to 16.7, mean 16.1|0.4 to 0.5||

- **Wrong guess:** I expected the pings' congestion to be high at saturation. It is zero for much of the time, and one vote without slack makes its node sync. A slack proportional to it gained nothing clear. The signal is therefore the median delay of the reads' calls, which the writes' own delays do not enter, smoothed over 35 writes.
- **Without distances it gained nothing.** The default cluster on 16 cores served 16.6, 17.2 and 12.2 thousand without the slack for syncs, and 14.9, 15.7 and 13.8 with it. It has 0.45 syncs an operation anyway. Rounds under 10 ms therefore do not wait, and the comparison with Vault is unchanged.
- Raising the pacer's limit from 10 to 30 ms gave 6,800, 6,700 and 6,100 a second on the busy guest, against 5,900, 5,900 and 6,300, and 7,300 three times with a slack of 25 ms.
- Delaying a vote's reply, so that it shares a packet with a read's, saved 7% of the gateways' segments there, and no CPU time. Its own gain on the idle guest was not measured, and it is not shipped.

## Result

Commit 5229f2ec switches the rule's threshold in a running cluster. The set-up is the same, with three new clusters for each row.

|Measure|Off|**2 ms (shipped)**|4 ms|
|-|-|-|-|
|12,000/s: read p99, ms|168, 121, 150|**93, 87, 113**|131, 117, 122|
|12,000/s: read p50, ms|61, 51, 59|41, 40, 43|57, 49, 51|
|12,000/s: write p50, ms|319, 295, 319|333, 323, 329|348, 312, 322|
|12,000/s: syncs an operation|1.2, 1.3, 1.2|1.0, 1.1, 1.1|1.5, 1.6, 1.6|
|4,800/s: write p99, ms|295, 281, 276|278, 280, 263|283, 310, 263|
|Closed loop, thousands a second (6 windows)|13.0 to 15.4, mean 14.4|Not measured|14.2 to 15.5, mean 15.0|
|9,000/s, Zipf 0.99: read p99, ms|164, 222, 159|Not measured|286, 179, 194|

No answer was wrong. I had guessed 4 ms, which **raised** the syncs. Probably only some gateways crossed it: the others' votes still request syncs at once, and are too few for the pacer. A threshold of 8 ms changed no syncs, and had a read p99 of 124, 111 and 114 ms, which shows the noise of these windows. At 2 ms the syncs are still above the 0.65 of the unconditional delay, so a state that all gateways share would gain more.

**The capacity misses 17,000/s.** Even the unconditional delays reach only 16,100.

On 16 cores of the busy guest, six windows each, the rule at 4 ms gave 6,500 to 7,300 operations a second against 5,200 to 6,300. At 1,400 a second, with 9 cores busy, it saved no syncs, and the write p50 was 171, 164 and 164 ms against 165, 156 and 149.

**Cost:** between the threshold and the capacity, a write can take 190 ms longer, less the queueing that it saves. Starved hosts can cross the threshold without any overload. That was not measured.

## Changes in the node

Half of the 40 nodes of one cluster ran each binary, on 4 cores that other jobs shared.

|Change|Share of a node's profile before; after|
|-|-|
|f6fac5e3: a sweep skips the 64 buckets of a range without a due expiry|5.9%; 2.6%. With 120 nodes, the most that it can save is 0.6%|
|ccf4b455: no closures for a request that is not parked, and pooled copies of the replaced proposal and the item|Allocation and collection 11.1%; 9.7%|

The CPU time with both, over that without, was 0.96, 0.92, 1.01, 1.17, 0.94, 0.97 and 0.86 in seven assignments of the binaries. **That spread exceeds the gain,** so only the profile supports it: 2% of a node among 120, or 1% of the machine.

Making the iterators of a state inlinable kept no proposal off the heap, because each value that reaches `yield` escapes. It was dropped unmeasured.

## What stands in the way

|Not built|Bound from the profile, % of a node|Why not|
|-|-|-|
|Promises and accepts as deltas|5|A new record format, for 2% of the machine|
|A confirmation without the proposal|1.5|A second form of the message, for a voter that lacks the accept|
|A cache of whole records|4|It would hit only in a small store|
|A plain read that skips the history|0.7|The history has no length prefix|
|Pooled requests and votes|2|The replica retains parts of them|
|Receipts outside the store|2.5|They would need a second sync|

All of these together are 16% of a node, or 7% of the machine. Twice Vault's mix needs 35 to 40% less, and so fewer messages: a put still sends 92.
