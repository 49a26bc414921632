# The cost of each message

## Problem

The rack-loss benchmark was bound by CPU time: 120 nodes, 12 gateways and the delay router used 25 of 32 cores at
4,800 operations/s. CPU-µs for an operation at 78a6855, from `perf record -a` on an otherwise idle guest (AMD EPYC):

|Process|Total|Sockets, in the kernel|Wake-ups|Transport and TLS|Allocation|Store, replica, codec|
|-|-|-|-|-|-|-|
|Nodes|2,600|360|670|320|230|570|
|Gateways|1,230|280|220|310|60||
|Router, which also runs the receivers' TCP|740|610|||||
|Kernel workers (syncs)|360||||||
|Generator and collector|290||||||

An operation had 52 messages, about 75 TCP segments and 104 context switches. A connection carries a packet each 15 ms,
so nothing batches, and all code runs cold. No function of the project has 1% of the time. Commit 7ea7d7d9 has the scripts in `exp/`.

## Roofline

A request and its reply cost about 90 µs before the handler: 48 in the kernel and the router, 24 in the transport
and TLS, and an estimated 20 in wake-ups, whose rest belongs to syncs and timers.
With 168 messages in a put, an operation has 21 such pairs, or 1,900 µs: **9 cores at this rate**.
Only the 24 µs are code of this project and of `crypto/tls`, so no rewrite of the transport could save more than an
eighth of the whole. Fewer messages and fewer syncs can.

## Each change

The method is that of [huge pages](huge-pages.md#method), where equal binaries gave 0.98 to 1.02 for nodes. Gateways
differ by their sites, 0.94 to 1.08, so no gain is claimed for them.

|Change|CPU time of nodes|Kept|
|-|-|-|
|[Huge pages](huge-pages.md) for code and heap|**0.89, 0.91**|Yes|
|A table of calls, a shared sender, reused bodies, message counts for each peer, varints as words|1.01, 0.98, 0.98; not measured apart|Yes, at the edge of the noise|
|`recvfrom` and `sendto` for `read` and `write`|Not measured; the file layer had under 1% of the profile|Yes|
|Timer slack of 0.5 ms, which only `dev` had|0.91, 0.97; a quarter fewer context switches|Now in `deploy/`|
|`GOMAXPROCS=1` against 4|0.78 to 0.89 for writes, in an earlier profile|A drop-in, because a node with its own vCPUs starts and repairs faster with all|
|A static binary, as in a release, against one with cgo|0.97, 0.98, 0.99|Unchanged|
|Profile-guided optimization|**1.06, 1.05, 1.03**|No|

**Wrong guess:** I expected profile-guided optimization to suit a flat profile. Its inlining probably enlarges code that
is fetched from memory for each message.

A body is reused only if the codec reports that no decoded field aliases it, or after the replica has copied the item
of a store request, whose bytes were already zeroed at that point.

## Batching at saturation

The default cluster on 16 cores, 1,024 workers, 20,000 secrets, windows of 2 s, three runs, in thousands of operations
a second. An aligned period ends at a multiple of itself on the wall clock. The excess is the congestion above 3 ms.

|Policy|Mix|Reads|Writes|
|-|-|-|-|
|**Each call waits 2 × the excess**|13.2, 13.8, 15.4|44.6, 43.1, 49.1|3.6, 4.2, 4.9|
|5 × the congestion above 2 ms|15.8, 12.4, 16.2|39.6, 45.0, 50.6|4.1, 4.3, 5.1|
|Aligned, 2 × the excess|14.4, 15.2, 17.8|44.2, 40.0, 42.7|3.8, 4.0, 4.6|
|Aligned, 6 × the excess|13.0, 15.3, 16.2|38.8, 43.1, 46.2|3.6, 4.0, 4.5|
|Aligned, always 4 ms|13.4, 14.4, 16.3|44.8, 43.9, 46.1|3.9, 3.7, 5.3|
|Aligned, always 8 ms|13.6, 15.9, 15.0|50.1, 45.5, 53.6|3.8, 4.8, 5.0|

No adaptive policy wins on all workloads. A constant 8 ms gains 5 to 12% for reads, but would delay every read of an
idle cluster. A period that switches on with the rate of calls was not tried.

## Placement in the local cluster

This concerns the testbed alone. About 3 nodes were always 20 to 200 ms late. The guest's disk interrupts only CPU 31,
to which exactly 3 were pinned. `dev` now leaves that CPU without a node; the change was not measured by itself.

Read p50/p99 in ms at 4,800 operations/s without a fault, switched in one cluster, in windows of 4.5 s. The share of
stolen time is in brackets, and decides more than the placement.

|Placement|Run 1|Run 2|Run 3|
|-|-|-|-|
|**Pinned nodes; the rest floats**|33/82 (5%)|34/57 (0%)|32/56 (0%)|
|18 CPUs for nodes, 8 for gateways, 4 for the router|30/57 (1%)|32/60 (7%)|29/51 (0%)|
|4 CPUs for the router|71/125 (20%)|43/77 (8%)|29/54 (0%)|
|All float|45/88 (2%)|42/82 (12%)|31/60 (1%)|
|5 CPUs for each pair of sites|75/169 (18%)|39/86 (5%)|33/54 (0%)|
|Real-time I/O priority for gateways|44/100 (8%)|38/61 (0%)|37/68 (0%)|

A gateway's threads wait 1.1 to 1.4 s for a CPU in each second, and 0.6 to 0.9 on CPUs of their own. Commit c0072f38 has
that split, and **it was removed**: in three alternating rack losses with 20,000 secrets, the read p99 during the repair was
68, 60 and 72 ms with it (29, 2 and 47 s stolen), and 67, 68 and 66 without (20, 20 and 15 s).

In every run the write p50 rose from 200 to 220 ms in the first windows to 260 to 550 ms later, whatever the placement,
while the interrupt CPU became less busy. The shared disk therefore slowed. A later comparison traced it to the store's erasures in place.

## Rejected on paper

|Option|Bound on the gain|Why not|
|-|-|-|
|One epoll loop in a node|Under 5%|It must wait in the runtime's poller, which adds the system call that it saves. A minimal program gained nothing for reads|
|No read that ends in `EAGAIN`|1%|An edge-triggered poller then misses a reset that arrives with data|
|Fewer pure acknowledgements, a third of all segments|2 to 4%|Linux sends one after every second small segment, and has no option against it|
|An own TLS record layer|2.5%|A second implementation of a cipher protocol|
|Writes of all gateways arrive on one grid of 4 ms|3%|Timers are 1 ms apart from their targets, and a node handles a message in 0.1 ms, so it would still wake for each|
|A raw `pwrite`, which does not wake the runtime's monitor thread|3%|A stalled disk would stop the reads of a node with one processor|
