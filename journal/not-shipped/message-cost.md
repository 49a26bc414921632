# Cost of each message, and of the gateway

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

## Problem

At 1dced01 a read cost 210 µs in gateways and 220 µs in nodes, and ran at 1.09 times Vault's rate. By 669c360,
saturation throughput had fallen by another 22%, [mostly unattributed](../cpu-per-operation.md). The target was half of the CPU time.

## Method

50 nodes, 5 gateways, the collector and a minimal HTTP/1.1 generator shared 4 vCPUs (AMD EPYC, 2.6 GHz), with data in
tmpfs, 2,000 to 3,000 secrets of 256 B to 4 KB, 512 workers and windows of 3 s. The generator checked only the status.
Eight other jobs kept the machine at a load average of 50 to 170, so **consecutive runs differ by 20%**, and the idle work of 50
nodes is about a third of their time in reads. The guest has no cycle counter; cycles are CPU time at 2.6 GHz.

For small changes, two versions therefore ran **at once** in one cluster, on the even and the odd gateways and nodes. Processes
with equal code still differed by up to 6% in such a pair.

## The lost throughput

It was queueing that passed for slow nodes. The reply times of a saturated cluster have a long tail, so most nodes counted as
slow. Reads then became degraded reads, and writes used spares, whose repair and refresh added more load. On 4 cores the effect is larger than 22%:

|CPU µs of all servers, three alternating runs|Read|Write|Read system calls of nodes for a read|
|-|-|-|-|
|1dced01|627, 543, 648|8,830, 8,679, 9,838|19, 19, 22|
|669c360|1,577, 1,010, 890|10,976, 9,521, 12,304|36, 27, 23|
|11c1e4b|546, 693, 607|5,435, 4,595, 6,246|17, 24, 20|

The last row includes [compact items](../compact-items.md) and the store's changes. Reads are back at the cost of 1dced01, although they
now also rank nodes, check the log file and feed a collector (2 to 5%). Writes cost 38% less. **Neither is halved.**

Commit c20e6eb alone ignores delays below a multiple of the congestion: reads 1,822 to 982 and 844 µs, and writes 15,189 to 9,162
and 6,820, against its parent with only the writes' first remedy (49ff60a, which had 1,449 and 13,049 in another run).

## Roofline

The least figures assume 16 frames in a packet and all state in the cache. They add up measured parts: 30 µs for a bare TLS loop that
answers one request, 2 µs for a call on each side and 1 for a notice, 7 to combine, 25 to split, 30 to sign, and 3 for the writer's tag and the log.

|Least; actual|Gateway, read|Gateway, write|Transport of all nodes, read|The same, write|
|-|-|-|-|-|
|Frames|16|152|16|152|
|CPU µs|56; 262|240; 1,165|16; 100|152; 800|
|Thousand cycles|146; 680|620; 3,000|42; 260|400; 2,100|
|Reads and writes of sockets and logs|3; 7|12; 16|1; 2.5|10; about 25|
|Allocations|1; 83|2; 325 at 9830c07|0; 24|0; over 400|
|Allocated KB|2; 14|9; 91 at 9830c07|0; 2|0; 35|
|Copies of an item, with the kernel's and TLS|1; 2|2; 6|2; 5|1; 2|
|Goroutine switches|3; 8|12; 20|0.5; 1|10; 20|

Gateway times and system calls are from `/proc`, the nodes' share from `perf`, and allocations from sampled profiles (±30%; a read
had 190 and 33 KB at 669c360). Copies, switches and the nodes' system calls are derived from the code and the observed 8 to 10 frames in a packet.

The distance, largest part first:

1. **Cache misses.** The parts of a gateway's read add up to about 115 µs in loops, and take 262 among hundreds of operations. A dependent load
   from memory takes 380 to 470 ns in this guest. The profile's largest entries are the first instructions that touch an operation's state.
   An operation waits for milliseconds between its three phases, so its state and that of its HTTP connection leave the cache each time.
2. **The kernel**, 22% of a gateway. A packet costs about 50 µs there and 70 in a node, with its wake-ups.
3. **`net/http`** takes 55 µs where the bare TLS loop takes 30, in three simultaneous runs. The difference is a tenth of the gateway.
4. In a node, the replica and the store take twice the time of the transport in reads, and three times in writes.

## Each change

Ratios are CPU time of the gateway, after to before, in simultaneous pairs.

|Change|Read|Write|Kept|
|-|-|-|-|
|Access log: one `stat` and `write` for concurrent records, no reflection (46145fa)|0.95, 0.94, 0.94|0.93, 0.92|Yes|
|Reused calls, replies and encodings (3c1142b)|1.07, 1.02, 0.96|1.07, 0.99|Yes: no shown gain, but fewer allocations|
|A table instead of a map for calls; one clock read for a packet; message counts for each peer (9830c07)|0.96, 0.92, 0.95|0.97, 1.01|Yes|
|Those three together|0.93, 0.96, 0.93|0.71, 0.79|The write figure exceeds its parts, and is not explained|
|Reused readers and bodies, a cheaper quorum test, full TLS records (9c85e50)|1.02, 0.96|1.03; mixed 0.93|Yes, within the noise|
|Huge pages for the heap's first cycle|0.99, 1.01, 1.03|0.95|No|

- **Wrong guess:** I expected allocations to be the largest gap. Removing more than half of them gained almost nothing: a pooled object that
  waited for a reply is as cold as new memory, and the allocator and the collector together were only about a tenth.
- Huge pages halve the time of a miss in a pointer chase (210 ns), but nodes gained only 4% (0.93 to 1.02), and the cluster held 2.4 GB in them.
- The wake-ups of the runtime's monitor thread, a tenth of a node in reads, are largely an effect of tmpfs, which rejects `RWF_NOWAIT`.
- The token check did not reach 0.6% of any profile. The collection settings are unchanged: marking is 1 to 2% of both processes.
- `fasthttp` was not measured, because the module proxy refused one of its dependencies. It could gain at most item 3, and HTTP/2 would need a second server.

## Aligned batches

Under congestion each connection had its own deadline. An operation then waits for the latest of 8, which is nearly the whole delay, and a node wakes
once for each gateway. With one period on the wall clock, the mean wait is half of it, so the period can be longer. Two consecutive runs each, CPU µs for a read:

|Policy|5 gateways, 384 workers|1 gateway, 160 workers|
|-|-|-|
|Own deadlines, 2 × the excess congestion|826, 786|705, 670|
|Aligned, 2 ×|779, 714|698, 635|
|**Aligned, 6 ×** (8 × with 5 gateways)|765, 737|622, 616|
|Own deadlines, always 32 ms|826, 873||
|Aligned, always 32 ms (16 with 1 gateway)|823, 921|697, 599|

The gain of 6 to 12% is weak evidence. A fixed period lowered the throughput. The allowance rose from 3 to 4 ms, so that the longest wait at a
congestion of 5 ms, the top of the design load, is 4.5 ms against 4 before, and the mean is lower. On these cores the period is mostly at its maximum; the factor needs a faster machine.

Pings leave between the batches, and saw 4 to 7 ms of queueing where reads saw 7 to 14. The congestion is therefore the median delay of reads, within 1 to 2 times
that of pings. With 128 workers, in three alternating runs of two windows, a read took 940, 883 and 946 µs before and 878, 735 and 832 after, at 7 to 13% more throughput.
Before it, 2 to 8% of the reads of a saturated cluster were still degraded.

## Latency below saturation

At 200 operations a second, open loop, the read p50 was 3.5, 3.4 and 3.9 ms at 669c360, and 3.4, 3.9 and 4.6 ms at 78350d6. The p99 was 30, 20 and 22
against 29, 22 and 34 ms. Two of three pairs are worse, but the contended cores queue by themselves, so this shows neither a rise nor its absence.

## Not tried

One store read instead of two, one receipt record for each commit (receipts are 4% of a node's write), a derived context for each operation
(2% of a gateway's read), and touching the operations of a whole packet before handling the first, so that their misses overlap.

## On idle cores

`docs/benchmarks.md` has three alternating runs on 16 server vCPUs. Against 1dced01, the mix gained 27%, reads 9%, writes 16% and Zipf keys 14%; only the first is outside the old range in every run. CPU µs for a write were 3,205 to 3,694 against 3,244 to 3,884, so the 38% seen on 4 contended cores did not carry over. The cause is not known. Two closed loops of 1,024 workers had 67 and 144 failed requests, probably refusals of the new limiter; their errors were not kept.
