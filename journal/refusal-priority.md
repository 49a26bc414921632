# Refusals below admitted work, and a fair mix

**Not shipped.** The design is at ba0b2dce, and was [reverted](#why-it-was-reverted).

Continues [cost-of-refusals.md](cost-of-refusals.md). Under overload with retries, few writes were served, failures took 0.8 to 2 s at the p99, HTTP/2 collapsed at 8 times the capacity, and spares were spent.

## The limit

A refusal costs a gateway about 50 µs over HTTP/1.1 and 70 µs over HTTP/2, on a 2.1 GHz Xeon, of which our handler has about a quarter. A served operation of the mix costs it 370 to 600 µs. With 2 retries, there are 3.9 refusals for each served request at 2 × and 22 at 8 ×. To answer all of them, gateways thus need 1.3 to 1.7 and 3 to 5 times the CPU time of their full load. Without that, one of the targets must give: 90% served, or a 503 within 100 ms. Served requests now come first, and the excess fails at its connection.

## Where the time went

The limiter's state was logged 4 times a second, with 40 nodes on 1 core, 1 or 4 gateways on another, and the generator on 2.

|Seen|Cause|Change, and its gain by itself|
|-|-|-|
|4% served at 8 × while the gateway was half idle|The generator ran up to 1,536 handshakes at once, and was 4 s late|16 dials at a time. **No gain of the product**|
|Failures took 1.1 to 1.4 s, and refusals 0.2 to 0.5 s|Requests waited 1 s for one of the generator's connections|`--connection-wait`, and a refusal is timed from its sending. **No gain of the product**|
|Reads at 200 to 490%, and writes at 46 to 86%|Each class had half of the limit, but reads need a fifth of it|One backlog bound, one arrival order, and a sixth for each class. In virtual time, reads and writes went from 145–150 and 57–66% to 87–110 and 92–111% (with the slower rise below)|
|Over HTTP/2, pings were up to 437 ms late while nodes had spare time|The Go scheduler ran a refusal for every stream before each step of an admitted request. Callers then dialed further connections of 250 streams|Refusals yield to the network poller after each 32, and their backlog limits new connections. Reads and writes went from 41 and 9% to 145 and 125%, in one run each|
|Those refusals then took 816 ms at the median|The onset had left many connections|Late refusals close HTTP/2 connections: 126 ms, in one run|
|One gateway did not shed for 6 s|A burst of reads had set its throughput estimate 10 times too high|1 s of congestion discards the earlier estimate. Timeouts fell from 71 a second to 1 and 2|

## Not shipped

|Variant|Result|
|-|-|
|The limit rises by 1 for each 16 of completed cost (69179c9c)|In virtual time, refusals lasted up to 10 s after a slow cluster had recovered, instead of 3 s. The overload scenarios had not shown that; `TestRefusalsEndSoonAfterASlowClusterRecovers` is for it|
|2,000 prompt refusals a second for each processor, for HTTP/2 too (d4cd30f5)|At 8 ×, reads and writes were at 56/28 and 51/28%, against 127/81 and 99/49% without them|
|No prompt refusals for HTTP/1.1 either (91867601)|Their p99 was 582 to 965 ms, against 258 to 280 ms before all changes, and no more work was served|
|Discarding the estimate only above 100 ms of congestion (6c32f5ed)|At 2 ×, writes were at 0 to 17%, against 65 and 108%|
|Floors of 250 and 400 ms of work; not committed|Writes fell from 35 to 4%, in one run|
|Writes ignore the nodes' tail delays for 4 s after an overload; not committed|78 and 1,176 rebuilt items, against 858 and 48|

## Result

Three alternating runs on an otherwise idle machine of 32 AMD EPYC vCPUs, with four clusters at a time and one generator binary. Before is 23f1f021, and after is ba0b2dce. Cells cover seconds 4 to 8, and times are of the worst second. "Apart" has 50 nodes on 2 vCPUs and 5 gateways on 2 others; "shared" has all on 3.

```sh
SECRET_COUNT=2000 CONCURRENCY=512 DURATION=8s GATEWAY_CORES=2-3 HTTP2=true \
  scripts/overload-benchmark "$PWD/bin/sharevault" /dev/shm/c 0-1 4-12 8
```

|Before; after|2 ×, shared|2 ×, apart|8 ×, apart|8 ×, apart, HTTP/2|
|-|-|-|-|-|
|Capacity, a second|1,275, 2,408, 1,937; 1,834, 1,405, 1,718|1,231, 2,133, 1,618; 1,667, 1,465, 1,090|1,712, 1,986, 1,785; 1,090, 1,006, 1,563|1,395, 1,668, 1,529; 1,555, 1,214, 1,538|
|Reads served, %|136, 122, 137; 96, 129, 93|72, 179, 195; 100, 151, 80|154, 124, 150; 121, 147, 98|107, 108, 112; 114, 197, 126|
|Writes served, %|47, 68, 43; 88, 131, 83|2, 45, 43; 45, 126, 45|45, 48, 46; 117, 135, 100|12, 18, 17; 109, 168, 111|
|Timeouts and other failures, a second|108, 17, 125; 18, 4, 27|100, 37, 90; 122, 25, 42|28, 40, 78; 0, 0, 0|3,089, 1,304, 1,353; 234, 126, 121|
|503 of a read, p99, ms|911, 766, 1,395; 496, 399, 358|506, 738, 50; 125, 457, 21|332, 211, 232; 217, 203, 378|1,622, 1,957, 1,895; 1,401, 1,219, 1,510|
|Items rebuilt|69, 210, 0; 0, 315, 195|4,413, 1,344, 1,428; 1,713, 1,782, 1,335|1,563, 258, 297; 216, 1,623, 66|1,092, 351, 159; 207, 1,230, 513|

No answer was wrong, and no request failed from 3 s after an overload. **The capacities vary twofold, and were lower after the change, which flatters its percentages.** At 8 × over HTTP/1.1, writes rose from 128–159 to 213–260 a second, and reads fell from 2,050–2,230 to 1,100–1,280: the same work in another mix. Over HTTP/2, writes rose from 28–50 to 282–340 a second, and reads did not fall. An earlier series, without the discarded estimate, had capacities of 1,479 to 2,498 before and 1,412 to 2,537 after; at about 2,300, it served 78 to 100% of the reads and 47 to 77% of the writes at 8 ×. The changes act only on waiting or refused operations, and the closed loops whose limiters were logged had waiters only in runs with refusals, so the lower capacities are probably noise. No further series confirmed that.

**Costs.** A closed loop with a mean latency above 500 ms can start the shedding while it connects, and then stays in it. Its reads are now refused too: 400 workers at 570 ms had 0 to 1,936 refusals in 6 s, against 0 to 368. In the table's closed loops, 4 of 12 had a failure, both before and after. A flood of writes leaves reads a sixth of the limit, not half. During a backlog of refusals, a health check on a new connection competes for 5 handshakes a second for each processor. In virtual time, a cluster that pauses for 0.8 to 3 s at 30 or 70% of its capacity causes 6 to 94% more failed attempts than at dbe17b04 (18 settings, one run each), and the last of them comes at most 1 s later.

## What stands in the way

- **Refusals within 100 ms:** the gateways' CPU time. One gateway with a core of its own refused in 1 ms at the median and 105 to 117 ms at the p99 at 4 ×, where it was 80% busy. At 8 × it was saturated, and the wait is its callers' connections and streams divided by 7,000 to 11,000 refusals a second. Waiters from the onset are still refused after 700 ms.
- **Spares:** a trace of each use showed two causes. A node that shares a core with 39 others is silent for long enough to be suspected. And for some seconds after an overload, writes avoid nodes that were late in it. Neither is specific to the gateway, and neither is fixed.
- **Writes at 2 × when nodes lack CPU time:** pings were 20 ms late while 400 writes ran for over 2 s, because a ping needs no sync. Shedding then starts after 2 to 3 s, and the abandoned writes are settled outside the limiter. A signal from the votes' delay was not built, because it would also throttle a cluster with slow disks.
- **Reads a second:** at saturation, a read cost a gateway 154 µs: 17% in system calls, 8% in combining shares, 8% in decoding, 5% in parsing HTTP, and 5% in the access log. Twice the throughput cannot come from parts of that size; see [gateway-cost.md](gateway-cost.md).

## Why it was reverted

The tester's script `overload-with-retries-collapses` has its own generator, 120 nodes in 12 sites on 5 vCPUs, and 20 s of overload, where the benchmark above has 50 nodes and 8 s. Three alternating runs on an idle machine:

|At twice the closed-loop capacity|55ce7038|With this design|
|-|-|-|
|Capacity, a second|1,048, 1,560, 1,319|1,463, 1,428, 1,420|
|Served from 3 s on, a second|1,835, 2,648, 2,371|1,156, 1,278, 1,213|
|Operations that failed after their retries|13, 15, 9%|50, 46, 49%|
|Attempts without a connection|0|17,583, 14,752, 17,393|

Throughput fell from 2,300 to about 800 a second between seconds 2 and 7, and then recovered slowly. The script does not count writes apart, so part of the earlier total is a cheaper mix. But even with every failure a write, the earlier code served all reads, and this design served half of them. The short benchmark ended where the decline began. Which of the changes causes it was not isolated; the discarded throughput estimate is the first suspect. Reads are the main job, so all of the gateway and admission changes were reverted, and those of the generator kept.

The final promise checks, bug scripts, simulation seeds and rack-loss runs that other entries record at ba0b2dce or 62b1c3ef precede this revert.
