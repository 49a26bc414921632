# Additions to overload.md

**Not shipped.** These passages extend [overload.md](../overload.md). Their code exists only in commit 66d0846, which squashes the commits named below.

from before the first refusal was still draining. It then measured after 40 s, until the limiter below restored 10 s.

## Refusing early

The first refusal waited for three things in turn: a median that needed 60 pings to reach 100 ms, 256
running operations, and a queue of 2 s. The median also counted a slow uplink as overload.

**A closed loop cannot be told from an open one while it starts.** Both add requests faster than they end.
So a refusal within 100 ms of the onset at twice the load, when the backlog is 100 ms of work, would also hit
every pause and every benchmark that connects 500 workers. The limiter refuses when pings show saturation,
the backlog exceeds 500 ms of work, and either it has kept growing or callers time out. In virtual time,
after a step from half of 1,000 operations a second, that is 94 ms at 8 times the capacity, 275 ms at
twice, and 1.6 s at 1.2 times. The limiter's refusal itself never waits.

Real runs: 40 nodes and 4 gateways on 2 cores of a busy machine, one run each, with 1 s timeouts. The
capacity moved between 600 and 900 a second, so only the large differences count. Only the rows that name a
commit were committed.

|Step|Result|
|-|-|
|Before|76% at twice the load and falling, 5% at 8 times; no refusal|
|Refusal by backlog; the latest ping of each group|128% and 5%. A closed loop of 256 was refused|
|Accepts paced whenever pings are late|3 to 15%: the backlog moved to the callers, so nothing was refused|
|A yield after each accept|Served, but at twice the load all excess timed out in the accept queue|
|A target of 12 ms for the pings|852 of 1,000 in the slow-cluster test; 20 ms passes|
|The mean of a group's pings, and at least 150 ms of work running|From 418 to 917 a second at 8 times. The limit had swung between 8 and 110|
|Pacing only beside refusals|Once 29 a second: handshakes took 61% of a gateway, and no request reached the limiter|
|Late handshakes are a signal of their own, and end after 100 ms (2b1c3e3)|884 a second with a generator that dials for each request. With Go's transport on another machine, 4 to 6%|
|Excess connections are closed at once, in batches of raw system calls|873 a second with Go's transport|
|256 workers are never refused; timeouts count; the limit follows the peak rate (a64c81b)|707, 917, 796, and once 84 while the generator ran 1.4 s late|
|Handshakes are overloaded only if over 256 wait (e31c18f)|Before it, one late handshake among 32 reset 14 to 67 connections of a closed loop of 256; none in 6 runs since|

Go's transport queues requests for a connection in order. Once that queue stands, each request gets its
connection just before its timeout, and closes it. No answer can then be in time. Only a failed dial
empties the queue, so a connection must never wait in the kernel, as it did for up to 1 s before. The wrong
guess was that closing connections is the last resort; it is the only refusal that reaches such a caller.

On shared cores a saturated gateway waits about 100 ms for the scheduler, and so does a 429. With the
gateways on a core of their own its median was 2 to 7 ms at twice the load. Shorter queues do not help:
these 2 cores served 318, 476 and 680 a second to 16, 64 and 128 workers.

The three final runs are in docs/benchmarks.md, and are worse than these: 74% at 8 times the load where
the generator kept up, and 1 to 50% where it did not. Whether the gateway would have recovered there is
not known. One run at 0.7 times the capacity had 266 refusals; the host's speed is the likely cause.

Open: at 8 times the load, the first 2 to 3 s serve little, because the first thousand connections of a
gateway look like one burst. Much of the excess ends as a closed connection instead of a 429, until callers
hold enough connections. A closed loop of over 256 workers for each gateway, with a mean latency above
500 ms, can be refused while it connects.
