# Delegates take turns by ticket

## Problem

Four known issues had one root: proposers competed with ballots taken from their clocks, and the last to send won. [A put starved](bugs/check-and-sets-starve-put.md) behind check-and-sets, [a delegate retried below newer ballots](bugs/delegate-retries-below-newer-ballots.md), and check-and-sets [ended indeterminate](bugs/k19-failures-despite-quorums.md) after a site failure or with skewed clocks. Each earlier fix had tuned a backoff. The target was a write p99 of at most twice the uniform one on a hot path.

## Options

|Option|Assessment|
|-|-|
|A leased leader for each key range|It needs an election, and a client that cannot reach the leader needs a second mechanism anyway. Only clients propose, and they do not listen, so without a worker nobody could reach it|
|Backoff in proportion to the ballot's time ([66d0846](not-shipped/hot-keys.md))|Only probable progress: 660 of 4,836 writes failed without workers|
|Voters keep the delegate that came first|Two delegates split the voters and wait for each other. `reservation.pml` has it as a seeded bug|
|Priority by waiting time|Each voter would subtract another one-way delay, so they disagree on near ties|
|**Voters reserve the path for the earliest ticket**|Built. The ticket is a ballot time that the command has seen, so the order is total and needs no clock|

One delegate is the normal case, by three rules that only cost time if they fail: a fixed relay site, a rendezvous hash of the relay's workers, and an assignment that outlasts its tasks. Tickets bound the cost of every other case. They only reject prepares, so the Paxos rules and the stored formats are unchanged.

## What the traces showed

With tickets alone, 200 clusters of each test had 1 put timeout, 0 failures after a site loss and 1 with skew. The bug entries had 12 of 60, 5 of 300 and 3 of 24.

|Trace|Change|
|-|-|
|While the delegate slept until a resubmission, its reservation expired, and a writer's own check-and-set superseded the put again|The next ballot starts at once, and waits with its promises. Promises no longer delay reads. This replaced up to 6 empty ballots, and the flag `IsResubmitted`|
|The relay probes a worker whose task takes over 300 ms, and gave the next task to the other worker|A path stays with its worker for 2 s|
|The writer sent a duplicate after 1.2 s, and the delegate took that for the resubmission|A resubmission must exceed the checked version. The wait for a relay is at least 12 round trips|
|A burst evicted every old decision, so a fenced command of a slow clock could have been among them|The last old decision stays, and the reply names its version. `decisions.pml` checks the rule|
|A fast clock evicted decisions that were 50 ms old|A decision's time is the voters', within 60 s of its birth. It is stored as the birth, so the format is unchanged. A client that is over 3 s slow now repeats some writes even as a path's only writer|
|Without workers, a wait that grew to 2, 4 or 8 round trips failed 1, 12 or 36 of 1,800 writes: the earliest ticket slept, and then preempted a later one|The wait stays at one round trip|

## Result

`go test ./internal/tests/sim -run HotPathTable -hot-path-table -v` runs the production code in virtual time: 12 gateways on the reference topology, 6 paths, syncs of up to 4 ms, no CPU time. The p99 of the uncontended floor is 234 ms.

|Write p50/p99, ms|0.1 a second|1|10|300|30, without workers|
|-|-|-|-|-|-|
|3cb27eb|161/245|172/530|356/588|368/592|1,203 of 1,809 failed|
|Now|168/250|212/363|270/404|283/419|none of 1,845 failed; 1,443/2,736|

The gain in latency comes from the delegate's site, ported from 66d0846, and that in failures from the tickets; they were not measured apart. The read p99 of the path fell from 89 to 78 ms. At 150 writes a second, none failed when the delegate's gateway died (p99 502 ms), when its site was isolated (630 ms), or when half of the gateways could not reach the relay (913 ms). If the delegate dies between an accept and its commit, reads wait for its successor: their p99 was 238 and 274 ms.

On real processes: `scripts/rack-loss-benchmark` without a fault, with 10,000 secrets, 3,600 operations a second and windows of 6 s, on 32 cores, three alternating runs. b73d634 also has all other changes since 3cb27eb. No request failed, and no answer was wrong.

|p99, ms|Uniform write|Zipf 0.99 write|Ratio|Zipf 0.99 read|Seconds of steal in the Zipf run|
|-|-|-|-|-|-|
|3cb27eb|474, 506, 515|878, 768, 616|1.9, 1.5, 1.2|278, 228, 132|19, 24, 2|
|b73d634|293, 303, 287|653, 516, 496|**2.2**, 1.7, 1.7|118, 96, 89|19, 3, 1|

The run with the most steal missed the target.

## Not built

- **Overlapping a ballot's confirmation with the next prepare** would save one of the 7 round trips of the worst case.
- **The writer's evidence of its items in the command** would save two, and 80 messages a ballot. It changes the rules of `late_write.pml`.
- Without workers, each client's turn takes 4 round trips, so about 20 distant writers of one path would reach the timeout.

## Independent test

A model tester ran 50 processes in 5 delayed sites on 2 overloaded cores, twice for about 2 minutes, with 70% of the requests on 4 paths at a time. Gateways, clients, nodes and sites were killed, paused or isolated. All 748 histories of 8,875 operations, 1,548 of them check-and-sets, were linearizable. The checker first rejected 15 paths, because it predated the rule that a purged path has version 0 over HTTP. The load was too low, and the machine too busy, to judge latency.
