# What is between the floor and the read p99

## Problem

In the rack-loss benchmark, the read p99 was 52 to 58 ms, quiet or not. The floor is 15.5 ms at p50, 39.1 at p90 and 43.4 at p99. The tenth of the reads with a floor of 39 to 43 ms therefore decides, by the p90 of its excess.

## Method

An instrumented build keeps histograms of each stage, and switches variants in a running cluster: 120 nodes on 32 otherwise idle vCPUs (AMD EPYC), 4,800 operations a second, 20,000 or 30,000 secrets, in windows of 2 s. Equal windows of one cluster differ by 1 to 6 ms and 5% of CPU time, so each variant is judged against its neighbours in several clusters. Commit 39c6eb70 has the scripts and all variants, as patches in `exp/`.

## Stages

|Stage, ms|p50|p90|p99|
|-|-|-|-|
|A read's whole excess|5.8||15.7|
|The load generator starts late|0.25|1.2|4.0|
|A gateway's request waits for its flush|0.16|0.8|2.2|
|The router delivers late, each way|0.32|0.7|1.4|
|A packet waits in a node's socket|0.07|0.4|1.4|
|The node handles the read|0.02|0.03|0.24|
|**A packet waits in a gateway's socket**|0.23|1.3|3.7|
|The read waits for the access log|0|0|0|

The remainder is the HTTP hop, which passes the router and waits for a thread at both ends. The waits are for a CPU, and are longest in the processes that were not pinned. Hedges and degraded reads touch 1 to 2% of the reads. Reads that overlap a write take up to 60 ms longer, and are 0.6% with 20,000 secrets, so a small data set overstates the p99.

## Each change

|Change|Result|Kept|
|-|-|-|
|The access log syncs asynchronously, as the store does|Gateway CPU time 0.92 to 0.98; read p99 0 to 3 ms lower|Yes|
|Timer slack of 2 ms instead of 0.5|CPU time of nodes and gateways 0.92 to 0.99; the mix on 16 cores 18,800/s against 16,700, in one window|Yes, in `deploy/`|
|Huge pages are not collapsed again in each pass|There were 190 calls a second of 1.3 ms at p50 and 15 at p99, in which a node's only processor waits. The gain was not measured|Yes|
|[Syncs by deadline](sync-deadlines.md)|Writes 10 ms faster|Yes|
|Each gateway has 2 CPUs that no other gateway uses|Read p99 1 to 7 ms lower|Yes. **This is the testbed**|
|The load generator is also pinned, with 4 processors|A further 1 to 4 ms|No: it is the testbed, and depends on the machine|
|Time slices of 0.1 ms for nodes, and 0.3 for gateways|Read p99 2 to 8 ms **higher**. I had expected the most from this|No|
|Unpinned nodes|4 to 12 ms higher|No|
|One processor for a gateway|Its CPU time 0.85, read p99 1 to 2 ms higher, and once 128 ms|No|
|3 or 4 processors; a higher priority; more flush workers|No gain|No|
|The sender flushes an idle connection itself|No gain, and a tenth less throughput at saturation|No|
|A read's start record waits up to 10 ms to share a sync|No gain|No|
|A raw `pwrite` in nodes|Their CPU time 0.97|No: a stalled disk would stop reads. `io_uring` would gain the same, but bypasses the unit's system call filter|
|Router tick of 0.2 or 1 ms|No gain; 2 ms worse at p50|No|

Allocating less for a vote and a receipt took a put from about 400 to 370 KB in its nodes, profiler included; its CPU time was not measured. Doubling the store's list of records saved nothing.

## Together

**The sum shows no gain beyond the noise, and misses 52 ms.** Three alternating rack losses with 50,000 secrets:

|Commit|Read p99, quiet|In repair|Steal time, s|
|-|-|-|-|
|b0e609c5, before these changes|56.3, 50.6, 55.6|64.3, 52.9, 61.7|15, 5, 19|
|2345ad72|50.6, 50.2, 63.2|54.1, 54.4, 63.1|2, 3, 57|

The later commit also has other work, and retains 3 versions, which [costs 7% of CPU time](retained-versions.md). It repairs a quarter more items. In the runs with little steal time, a quiet p99 is 50 to 51 ms and the repair adds 2 to 4. I traced only quiet windows, so that part is unexplained. The run at c3b60fa8 with 100,000 secrets had 58.3, 54.0 and 51.9 ms, and 3cb27eb had 293 to 342.

## What remains

CPU-µs for an operation, from `perf record` with the asynchronous access log and the syncs by deadline. "Sockets" are `sendto` and `recvfrom`. "Wake-ups" are `epoll_pwait`, task switches, interrupts and the Go scheduler with its monitor thread.

|Load|Total|Nodes|Gateways|Router|Kernel workers|Generator|
|-|-|-|-|-|-|-|
|120 nodes, 4,800/s (before the changes)|4,560|1,890|1,220|740|430|170|
|120 nodes, saturated at 13,000/s|2,190|1,050|570|270|180|110|
|16 cores, 47,000 reads/s|311|113|190||5||
|16 cores, 4,900 writes/s|3,160|2,230|760||145||

|Cause, in nodes and gateways|4,800/s|13,000/s|Reads|Writes|
|-|-|-|-|-|
|Sockets|490|200|72|220|
|Wake-ups|830|330|37|330|
|Transport and TLS|480|210|48|250|
|Store, replica, register and codec|460|380|37|1,090|
|Allocation and collection|150|100|11|290|
|HTTP and handler, with their system calls|100|80|51|80|

Causes under 2% of a process were not listed, so these are lower bounds.

|Target|Needs, µs|Has|Why the transport cannot close the gap|
|-|-|-|-|
|24,000/s on 120 nodes|1,330|2,190|Without any socket, wake-up, transport or TLS cost in nodes and gateways, 1,450 would remain|
|78,000 reads/s on 16 cores|205|311|That needs two thirds of the 157 µs in those three rows, with one packet for each 2.5 messages now. [Larger batches](message-cost.md#batching-at-saturation) gained at most 12%|
|7,300 writes/s on 16 cores|2,190|3,160|Those rows are 800 µs in all. A put is 92 messages to nodes, and each decodes, changes, encodes and encrypts a record: 15 µs, mostly cache misses|

A run-to-completion loop was therefore again not built. It would remove the Go scheduler's part of a node, 86 of 4,560 µs, and the `epoll_pwait` that does not block. The other wake-ups belong to packets that arrive alone: a connection carries one each 17 ms. The remaining levers are fewer messages and smaller records.
