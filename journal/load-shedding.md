# Shedding load before callers time out

Continues [overload.md](overload.md). At twice its capacity, with 2 s timeouts and 2 retries, the cluster served nothing from 13 s on. The first refusal needed 256 running operations in each gateway and a queue of 2 s, so callers gave up first, and their retries tripled the load.

## The design

A closed loop must be delayed and an open loop refused, and both start alike. The limiter therefore has two states, and changes to refusals only on evidence: congestion, a backlog above 500 ms of work, and either steady growth or abandoned operations. Every bound is in time at the measured throughput (Little's law), so one set of constants serves 100 and 10,000 operations a second. The ideas are those of the [unshipped limiter](not-shipped/overload.md), 66d0846. This one needs no second estimator in the transport, and adds a queue for each of reads and writes.

|Tried|Seen|Now|
|-|-|-|
|Growth for 1.2 s with 500 ms of backlog starts refusals|548 and 623 refusals in 6 s of a closed loop of 512 workers that connected slowly|The backlog must also be the work of that time|
|A lower bound of 100 ms of work, from the peak of 2.4 s|A gateway that waited for a CPU saw late pings whatever it did. Its limit and throughput fell together, from 1,180 to 137 a second|250 ms, from the peak of 6.4 s|
|150 ms, with 50 nodes on one core|No write was served for 6 s, and refusals continued at half the capacity|250 ms|
|A queue of 300 ms of the class's completions|In the model, writes ended in convoys, so each waited a whole latency and timed out|Running and waiting operations count together|
|No refusal after a wait|Operations from before the first refusal started just before their timeouts: no write was served for 2 s|They are refused after 700 ms|
|Sleeping between accepts|The backlog stayed in the kernel and in the callers. 91 refusals against 23,845 timeouts|The excess is closed at once|
|A burst of 2,048 handshakes, then 200 a second for each processor|At 8 times the capacity over HTTP/1.1, most runs served almost nothing|1,024, and only fresh connections after that|

The local runs above had a load average of 100 to 140 on 32 cores; several times the generator itself was starved.

## Measured

An idle 32-core machine ran four clusters of 50 nodes and 5 gateways, each on 4 cores with a generator on 4 others. Nine seconds of overload followed 2 s at half the capacity. The generator used Go's `http.Transport`, without a limit on HTTP/1.1 connections. Cells are the operations served in seconds 5 to 9 of the overload, as a percentage of a closed loop of 256 workers, in three alternating runs. The new version is e6bdd6cc, before the last row above.

|Load|Before, shared cores|After, shared cores|After, gateways on 2 cores of their own|
|-|-|-|-|
|2 ×, HTTP/2, 2 retries|30, 39, 24|155, 129, 88|179, 192, 184|
|2 ×, HTTP/1.1, 2 retries|6, 26, 10|131, 47, 90|183, 152, 171|
|8 ×, HTTP/2, 2 retries|43, 1, 5|22, 32, 23|324, 91, 110|
|8 ×, HTTP/1.1|10, 6, 19|5, 1, 0|281, 0, 2|

Figures above 100 have two causes: 256 workers do not saturate the cluster, and reads get more than their usual part. With cores of their own at twice the load, gateways served 55 to 175% of the closed loop's writes, half of the refusals took at most 4 ms, and one attempt in six runs failed from 2 s after the overload.

One later run, of 77f9c0e7 with the last listener, took the capacity from 768 workers, and the host withheld 44 CPU seconds. **It was worse.** In the order of the table, shared cores served 48, 27, 35 and 31%, and separate ones 80, 111, 32 and 3%. Almost no write was served, requests still failed 4 s after the load, and late homes had cost 559 to 4,388 rebuilt items. With the later rule for late nodes in a congested cluster (c499a258), two local runs rebuilt 12 and 104 items. The last listener is thus not shown to help.

## Still open

Local clusters give a gateway the scheduler weight of a node, although it needs several times the CPU time. In one overload the gateways' threads waited 19 times as long as they ran. Pings were then 500 ms late whatever the limit, and the lower bound from the earlier peak kept that limit high for 4 s. A constant bound of 64 instead of 256 served 15,055 against 10,980 requests in one pair of runs, at a load average of 200; it is not shipped, because it would throttle writes over a congested link.

A gateway that is itself out of CPU time queues requests in the Go scheduler and in its sockets, before any limiter. A refusal over HTTP/2 costs it about a quarter of a read. At 8 times the capacity with 2 retries there are 21 refusals for each served request, so on shared cores they take most of the machine; refusals then took 0.9 s at the median, and retries still failed 4 s after the load had ended. That needs more gateways, or callers with a retry budget.
