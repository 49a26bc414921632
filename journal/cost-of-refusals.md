# The cost of a refusal, and the queues before the limiter

Continues [load-shedding.md](load-shedding.md). With retries, a gateway that lacked CPU time served 0 to 32% of the capacity at 8 times the load, and in one run almost no write at twice the load.

## The roofline

Callers that retry twice make 3.9 refused attempts for each served request at twice the capacity, and 22 at 8 times. Reading an HTTP/2 request and refusing it took a gateway 45 to 80 µs, and a served request takes it about 300 µs. So at 8 times the load, refusals need 3 to 6 times the CPU time of the served requests. A gateway without it must leave input unread, which is no refusal within 100 ms, or serve less. No limiter removes that choice.

## Causes

The limiter's state was logged 4 times a second, with 40 nodes and 4 gateways on 2 vCPUs.

|Seen|Cause|Change|
|-|-|-|
|A refused read wrote two records and awaited a sync|The client refused it after the gateway had logged its start|The gateway reserves the slot first. Refusals get at most 100 records a second, and await no sync|
|Over HTTP/2, refusals took 1.2 s while the limiter had no waiter|The requests waited in the sockets. Those that were then admitted had little of their timeouts left|A connection whose reads have filled their buffers for 100 ms is refused until it is drained|
|Writes took 1.1 to 4.2 s at the median, and reads 0.2 to 0.4 s|The lower bound of 250 ms of work held the congestion at 150 ms, and a write waits for the slowest of 28 nodes and two further rounds|125 ms of reads while shedding|
|Gateways got 0.3 vCPUs each, and had a backlog|They share the cores with 40 nodes of equal weight, which use spare time for smaller batches|None; see below|
|26 writers for each gateway were refused on a new cluster|Their slow start looked like growth, against a throughput of almost 0|Growth counts only above 256 reads or 64 writes|
|At 8 times the load, the generator ran 2 s late|Each dial that a gateway closed had cost it the key shares of a handshake|`bench` waits 10 ms after a failed dial. **This is no gain of the product**|

## Variants

One run each on an idle machine: 40 nodes and 4 gateways on 4 vCPUs ("shared"), or on 3 and 2 ("apart"), with 7 s of overload, timeouts of 2 s and 2 retries. All have the reservation. "Wait" is 870d8fb7, in which an operation waits 60 ms for a slot, newest first, instead of the queue and the refusal on arrival. The capacities came from 512 workers in 4 s, varied from 2,570 to 4,040 a second, and are too low, so compare only large differences.

|Variant|Writes served at 2 ×, HTTP/2|Timeouts there|Worst second at 8 ×, HTTP/1.1|Worst second at 8 ×, HTTP/2|
|-|-|-|-|-|
|Shared: queue, 250 ms|69%|8,257|50%|48%|
|That, gateways at nice −5|30%|8,912|72%|59%|
|Queue, 125 ms, nice −5|59%|669|72%|25%|
|Wait, 125 ms, nice −5|94%|1,981|93%|35%|
|**Queue, 125 ms, backlog rule**|98%|30|61%|14%|
|Wait, 250 ms, backlog rule|46%|6,719|88%|40%|
|Apart: queue, 250 ms|45%|2,954|4%|20%|
|Queue, 125 ms|39%|1,322|65%|10%|
|**Queue, 125 ms, backlog rule**|48%|347|8%, generator late|15%|
|Wait, 250 ms|72%|4,051|133%|40%|
|Wait, 125 ms|108%|1,112|72%|18%|
|Wait of 2 ms, 125 ms|54%|3,163|51%|7%|

The worst second is of seconds 4 to 7. The lower bound trades the count of reads at 8 × over HTTP/2 for timely answers at 2 ×.

The wait was best over HTTP/1.1, where a connection carries no further request meanwhile. It is not shipped, because it cannot end for a closed loop with more workers than the limit: some always wait for longer, and each refusal prolongs the shedding. The gateway instead delays the refusals above 2,000 a second for each processor by 50 ms, which needs no state in the limiter. Its gain was not measured by itself.

These variants applied 125 ms to writes too. A preload of 1,000 workers then sank to 11 writes in flight for each gateway, and its throughput fell with the limit, so writes keep 250 ms.

My first guess was that the wait would protect a gateway from any caller. It does not: a caller with free streams or connections sends at its own rate. The priority of the gateways showed no clear gain, and at nice −10 on 2 vCPUs it starved the nodes, so that fewer writes were served.

## Result

`overload-benchmark` on an idle machine, in three alternating runs with three clusters at a time. Before is c3e6bc7e, and after is d6f650ad with the lower bound for writes. [The earlier figures](earlier-benchmarks.md#overload) have the other figures of the latter. The changes were not measured apart.

|Before; after|2 ×, shared|8 ×, shared|8 ×, gateways apart|
|-|-|-|-|
|Served, %|126, 29, 156; 126, 119, 159|110, 14, 88; 77, 120, 131|337, 293, 309; 235, 216, 338|
|Writes served, %|71, 1, 96; 73, 45, 133|38, 14, 18; 27, 77, 53|74, 61, 64; 72, 67, 118|
|Failure p50, ms|449, 2,000, 329; 150, 138, 139|291, 2,173, 178; 205, 94, 122|258, 479, 218; 143, 367, 109|
|Items rebuilt|297, 2,166, 75; 0, 78, 432|696, 792, 6; 24, 9, 42|3,387, 5,055, 2,841; 1,749, 594, 873|

Two of nine overloads collapsed before and none after, which is too few runs to show that none will. Only the failure time at 2 × and the rebuilt items with gateways apart have ranges that do not overlap. On a busy machine, `overload-with-retries-collapses` passed once, with 118% of the capacity.

## Still open

- A put still gives slots to spares when nodes lack CPU time, most of all if the gateways do not.
- A preload of 2,400 workers on 120 nodes was reported to idle for 30 s. With 1,000 workers on 50 nodes it was shed but never idle, so the cause is unknown.
- A write whose caller has left is settled outside the limiter, which therefore undercounts the writes in progress.
- At saturation, hedges add up to a tenth to the calls of reads, which is their budget. They spend no redundancy.
- The onset takes 1 to 2 s, in which requests time out, because an open loop starts like a closed one.

## Independent test

The tester was a model. One HTTP/2 connection sent 3,000 requests a second for 6 s to a gateway of 40 nodes on 4 shared cores: reads, 64 KiB and small puts, deletes and metadata writes. Each of the 7,247 served requests had its start and outcome records. The omitted counts summed to exactly the 11,961 refusals without a record, and no refused put took effect. Refusals ended within the first second at 200 requests a second. With an idle store, up to 200 concurrent 64 KiB uploads on one connection caused no refusal during a forced second of shedding.
