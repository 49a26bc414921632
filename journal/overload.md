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
from before the first refusal was still draining. It now measures after 40 s, so it checks only the steady state.
