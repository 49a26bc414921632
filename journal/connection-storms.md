# Connection storms

## The problem

Go's `http.Transport` dials for each HTTP/1.1 request that finds no idle connection, and closes a connection whose request times out. At 16,300 requests a second with a timeout of 2 s, it got under 1% of its reads. A handshake costs the gateway 1.0 ms and the caller 1.5 ms, so a storm needs 40 cores.

Two properties of that transport decide the design. A request takes whichever connection is free first, so **a dial that waits fails nothing, and a closed one fails its request.** And the caller computes its key shares as soon as TCP connects, so only an ignored SYN is cheap for it.

## The design

1. A gateway accepts a connection only while fewer than 4 handshakes for each processor await their callers' answers. The rate thus falls when either side lacks CPU time, and is not limited otherwise. A handshake counts for at most 40 ms, or 4 ms while the gateway has few requests, and less if its caller is distant.
2. Once the accept queue has stayed long for 150 ms, the backlog falls to 32, and the kernel ignores further dials. A burst that arrives sooner is accepted whole.
3. Meanwhile writes do not wait, and their window aims lower, because each holds a connection that reads need. This ends once two thirds of the connections are idle.
4. If most callers time out nevertheless, their queue is as long as their timeout, and each request gets a connection just in time to close it. The socket then stops listening whenever the window is full, so that dials fail before any key share.

It replaces the two token buckets and the rules that closed connections. Handshakes are no cheaper: their largest part is the hybrid key exchange, which secrets need, and session tickets were already on.

## What was tried

One run each. "Small" is 50 nodes on 3 vCPUs and the generator on 1, and "medium" 120 nodes on 12 and the generator on 4, both on a shared machine. "Idle" is 120 nodes on 24 vCPUs of an idle machine, and the generator on 8. All runs start cold, and last 10 to 15 s.

|Variant|Setting|Reads served|
|-|-|-|
|Before|Medium, 10,000 a second, 20 s|4%|
|Hold excess handshakes in user space (8bc16739)|Small, 3,000|2, 5, 3%: the key shares alone saturated the caller|
|Points 1 to 3|Medium, 10,000|100%|
|Without point 2|The same; idle, 16,300|91%; 78% against 91%|
|Without point 3|Medium, 10,000|100%, but 762 writes a second against 1,045|
|Without point 4, after a pause of all gateways for 3 s|Small, 1,200|Normal after 4 s, against 1 s with it|
|Point 4 by closing accepted connections|Medium, 10,000|Once 11% to the end: each closed dial had cost its key shares|
|The full backlog returns as soon as the queue is short|Medium, 10,000|10, 98%, against 97, 61% with a delay of 1.2 s|
|A handshake counts only from its first byte|Medium, 10,000|A starved caller's dials all passed. Not measured apart|
|2 or 8 handshakes for each processor|10 and 6 vCPUs, 9,000|8: 98.7, 97.9%, against 99.8% twice. 2: no clear difference elsewhere|
|At most 12 writes in the first 1.5 s of a storm|The same|99.9, 97.7%; not committed|

Point 4 did not show a gain in cold starts: without it, those runs served 90 to 99.9%.

## Result

All figures of this entry precede two late changes: a handshake counted for up to 200 ms, which [was a bug](bugs/handshake-window-limits-new-connections.md), and point 3 lasted while repeated dials arrived, which refused writes below the capacity. The gains of those changes are not measured.

Both designs together, with 120 nodes. No answer was wrong. "Before" is the same tree without them.

On the idle machine, one run of 12 s each from a cold start, at 9205c026. The closed loop served 13,500 a second, and was never refused.

|Offered, a second|Reads served|In the last 5 s: reads; writes a second|Reads, if the generator shares all 32 vCPUs|
|-|-|-|-|
|12,000|98.6%|All; 1,970 of 2,018|17%|
|16,300|91%|All; 2,393 of 2,727|15, 19%|
|21,000|83%|All; 2,042 of 3,503|9%|

On a shared machine, with 10 vCPUs for a capacity of 5,500 a second, and 6 for the generator:

|Case|Before|After|
|-|-|-|
|9,000 a second: reads served in the first 8 s|80, 63%|98% in the one run whose seconds were kept|
|The same for 30 s|Not run|97.7, 98.2, 97.9%, and no failure afterwards|
|Closed loop of 2,400: served a second; refused reads and writes|4,427; 923, 702|5,604; 0, 451|
|4,500 a second, Zipf 1.2: reads and writes served|90, 32%|99, 43%|
|3,000 a second from a cold start, one site stopped for 200 of every 250 ms: refused writes|0|72; 0 after a warm-up|
|2,000 a second, a region cut off for 4 s: refused reads and writes|584, 162|0, 370|
|A rack's repair at 4,000 a second, beside other work: refused writes|0|165|
|`overload-with-retries-collapses`, on 5 vCPUs: capacity|1,406, 1,146|1,124, 1,048|
|Served there at twice that; operations that failed|1,926, 1,806; 29, 22%|2,038, 1,906; 9, 8%|

## What stands in the way

- **The caller's CPU time, on shared cores.** The generator started its requests 2 to 4 s late. In a profile of 16 shared vCPUs at 8,000 a second, it ran on 1.4 of them while 29% of the machine was idle, because it has the scheduler weight of one of 133 processes. No setting of the gateways served more than 22%.
- **The cold start.** 16,300 a second need about 3,700 connections, which cost the caller 5.5 s of CPU time while it also sends. Its queue reaches 2 s first.
- **Gateways without CPU time.** They have a node's weight too, and refuse reads while other gateways still run writes. A read target of 350 ms made writes time out in the model of a slow cluster. The runs with 300 ms served 85 and 63%, but another job had started on their cores.

## Costs

- During a storm, a new caller or a health check waits for seconds. Before, its connection was closed.
- Ignored dials return for up to a minute, and their handshakes take CPU time from writes for about 10 s.
- Connections that start a handshake and never answer hold the window for 40 ms each on a busy gateway, so over 100 a second for each processor delay other new connections. So do distant callers behind a TCP proxy. Those that send nothing [no longer do](bugs/silent-connections-delay-busy-gateway.md).

## Ignored dials use up the caller's descriptors

The [final runs](speed-at-the-limits.md) failed many reads with few refusals. These runs kept the errors. They had 120 nodes on 24 vCPUs and the generator on 8, 30,000 secrets and surges of 15 s, on an otherwise idle machine that is not the one of the final runs. No answer was wrong. Brackets have the steal time in vCPU-seconds.

|Reads served, %|16,300 a second|21,000 a second|
|-|-|-|
|5c7ac246, before the two last changes of the window; one run|98.0 (15)|94.5 (55)|
|0281f7e6; one run|98.4 (1)|**80.8** (8)|
|The same, but a handshake counts for 200 ms again; one run|99.1 (10)|96.3 (10)|
|0281f7e6, with the load from 4 processes of 2 threads; two runs|99.999, 99.999 (2, 2)|**40.7, 49.5** (9, 7)|

- **One generator reached its limit of 20,000 descriptors in all six surges.** An ignored dial keeps its descriptor while the kernel repeats the SYN. 84 to 100% of the failed reads were never sent, and the kept errors of the worst run were "too many open files". So a waiting dial does fail requests, through the caller's limit, which the design had overlooked. Four processes, each with its own limit, lost almost nothing at 16,300.
- **At 21,000 those four started 1% of their requests 5 to 6 s late,** so they lacked CPU time. Whether the gateways would serve that rate to callers that have it is not shown.
- **The minimum rate of handshakes probably costs reads in a storm.** It [fixed](bugs/handshake-window-limits-new-connections.md) slow callers on an idle gateway. One run of each cannot prove it.

Not tried: refusing excess dials from the start of a storm, which frees their descriptors but fails their requests; and the limit of 200 ms only while the accept queue is standing and writes are shed.
