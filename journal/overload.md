# Overload that sustains itself

## The first 120-node preload never ended

512 writers on a machine that other work had saturated. After 145 s the preload failed. With
the load stopped, the cluster still used all 32 cores (load average 700), and status showed
28,211 overdue keys, 1,200 handed-off stripes and 18,000 rebuilt items, although no node had
died. The profile had prepares on top.

Three loops fed each other:

1. Pings were late everywhere, so clients suspected healthy nodes and wrote to spares and
   handoff groups, which repair then had to undo.
2. Writes that timed out left promises. All 40 voters of each key resolved them, 100 ms apart
   and 256 at a time, while a ballot took seconds. They preempted each other and left more.
3. The hedge estimate was capped at 250 ms, below the real delay.

Changes, made together, so their separate gains are not known: the suspicion timeout grows with
the mean delay of all pongs; resolvers are 500 ms apart and 4 at a time; the cap is 1 s. The
same preload with 600 writers then ran at 1,263 writes a second with 7 rebuilt items and no
handoff.

## A site's return overloaded the others

5 machines of 4 cores, 10 nodes each, 800 writes and 200 reads a second, servers about 80% busy.
One site lost power for 13 s. One run each:

| Returns | Worst 1-second write p50 | Write p99 | Failed writes |
|-|-|-|-|
| 128 per owner, back to back, in the repair queue | 4,168 ms | 4,495 ms | 61 |
| 16 per owner, idle for twice the step's time, own queue | 758 ms | 979 ms | 0 |

A return costs as much as a write (7 stores and a ballot), but the byte budget charged it only
its 10 KB. Idling in proportion to the step's duration needs no figure for the capacity.

## Still open

The client now admits operations under a limit that follows the median ping delay. A first version
refused closed loops of 1,024 workers, so its bounds were raised. At about twice the capacity, each
late response made the generator open a TLS connection, and throughput collapsed. With paced accepts,
a bounded generator on its own cores and the earlier bounds, one run served 88% of the capacity. A
generator on the cluster's cores still collapsed. The final bounds are not measured under overload.

Two cluster tests once failed to write 50 secrets in 2 minutes, with 100 nodes on about half a
core. The guess was that no ballot finished within its fixed 3 s, so the timeout now grows with
the queueing delay. An attempt to reproduce it starved the clusters too much to start, before and
after the change, so the cause is unconfirmed.

## A stalled disk

A node whose disk stalls still answers pings and reads. Each write that had a slot there waited 700 ms
before it used a spare, for as long as the stall lasted. A client now remembers that the node owes a
vote for over 300 ms, and writes around it. It does so only while at most 2 members of the group are
late or down, because more suggest the overload above. With one file system frozen for 4 s at 1,500
operations/s, on shared cores:

| Version | Write p99, uniform | Write p99, Zipf | Slowest write |
|-|-|-|-|
| Before | 926 ms | 994 ms | 2,792 ms |
| New writes avoid the node | 854 ms | 924, 871 ms | 2,897 ms |
| Writes in progress leave it too | 255 ms | 313, 368, 334 ms | 658 ms |

Reads were unaffected in every run.

## A slow cluster fell to no throughput

On 16 vCPUs, twice the capacity was served well. On 3 to 6, latency rose for 5 s and throughput then
fell to almost zero, with 1,300 connections in each gateway's accept queue. Two queues were too long
for that speed: 256 running and 512 waiting operations, and the paced accepts. Each timeout closed a
connection, and its successor waited in the kernel until it timed out too.

The first guess was the accept queue alone. Closing connections after 250 ms (`ab345b7`) served 30, 12
and 89% on 3 vCPUs, against 75, 80 and 32% without, and failed 54 to 148 requests of a closed loop.

Cells are the part of the capacity served in the last 12 of 24 s at twice that load. Three clusters of
6 vCPUs each ran at the same time, so that they had the same host.

| Variant | Runs 1, 2 | Runs 3, 4, 5 |
|-|-|-|
| Before | 25, 73% | 31, 4, 35% |
| After a refusal: a limit down to 32, and waiters expire at 400 ms | 61, 42% | |
| That, and connections are closed after 1 s | 107, 98% | 104, 53, 94% |
| **The same, with a queue no longer than the limit instead of expiry** (`4805c28`) | | 105, 64, 105% |

The last keeps refusals immediate. The expiring variants were not committed. The limiter changes nothing
before its first refusal, so a closed loop that was never refused still is not. That refusal comes 3 to
4 s late, and the timeouts of those seconds remain. At 8 times the capacity on 3 vCPUs, the first three
variants all collapsed; the last was not run there, nor on 16 vCPUs.

The limiter's test of a slow cluster first served 762 of 1,000 after a warm-up of 10 s, because the backlog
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
