# The last three rows of the repair target

**Not shipped.** The code of this entry exists only in commit 66d0846, which squashes the commits named below.

## Problem

On 11 separate machines, `7f61b38` missed three rows, in three runs each:

|Row|Measured|Target|
|-|-|-|
|Onto a replacement, 4 vCPUs|42 to 45 s: catch-up 12 s, then 62,000 items/s|30 s|
|Onto spares, one vCPU|63 to 72 s; the owners finished between 47 and 72 s|60 s|
|CPU of the group for each item, onto spares|84 to 105 µs|70 µs|

The CPU profiles of those machines are flat: no function but the system calls exceeds 9%. The replacement's machine was 28% idle.
In an earlier block profile, about 4 of its tasks waited for the gate at any time, while the 3 holders used only 1.2 cores.

## Changes

`bench-repair --secrets 500000 --budget 100000000000 --processors 4 --read-rate 20 --write-rate 5`, with 10 nodes on 12 cores of a machine at
load averages of 50 to 110, in three alternating runs. A to E were one binary, and B to D are told apart by their functions in its profile.
Those figures are the CPU-s of the whole group in one `replace` and one `death`.

|Change|Figure|Before|After|
|-|-|-|-|
|**A (`b636dad`).** A replacement also uses its last processor, and yields it every 0.2 ms|Seconds, alone, with 2 processors and 300 reads/s|7.6, 7.4, 7.1|7.0, 7.1, 7.1|
||Read p99 in those runs, ms|27, 16, 140|20, 20, 15|
|**B (`356fc63`).** A pull reuses its arrays, and looks up no record of an empty bucket|`listClaims`|1.58, 1.28, 1.41|0.87, 0.81, 0.92|
|**C (`d973652`).** A shard of bindings triples, up to its part of the item count|Resizes|0.62, 0.71, 0.69|0.19, 0.17, 0.19|
|**D (`8fdb9e7`, `6e2972a`).** One position for each change; prefetched summaries and vacancies|`serveClaims`, with C|6.8, 7.1, 6.8|5.8, 6.1, 5.6|
||`fillVacancy`, without its prefetch|3.0, 3.0, 2.5|2.7, 2.4, 2.3|
|**E (`d394d18`).** Stragglers use the pace of finished owners, up to 3 times their own|Not measurable here|||
|A to E|µs for each item onto spares|88, 91, 86|87, 87, 82|
||CPU-s of the replacement|13.0, 12.0, 12.9|12.0, 11.3, 11.6|
||Seconds onto a replacement|6.4, 7.4, 7.4|6.1, 6.2, 6.5|
|**F (`3d73ce6`).** Four orders share one lock of the message log|`logReplies`|1.42, 1.59, 1.46|1.16, 1.14, 1.24|

**These are gains of 3 to 13%, and the rows need 15 to 35%.** A and E address waiting that only the separate machines show. Here
12 cores limit the whole group, and probes over loopback are prompt, so no owner stays at its least rate.

E rests on an inference. The least rate alone takes 45 s, which is when the first owners finished. The last then had a few
CPU-s of work left and took 25 s more, which fits a ninth of that rate. The existing set of finished members could not
serve: it only grows, so one stall of 1 s would have tripled the rate for the whole epoch. A request now says whether it is for the
target's own plan. A configured rate does not change.

## What failed

|Attempt|Result|
|-|-|
|Prefetch outside the mutexes of the store and the bindings (`120e0b1`, reverted)|Contended locks 0.68, 0.45, 0.40 CPU-s before and 0.48, 0.44, 0.61 after, with F|
|Constant divisors in `GetPositions`|207 ns before and 210 after. The time is probably the latency of its SHA-256|

|Not built|Reason|
|-|-|
|A batched put|A put holds the mutex for about 1 µs, for which others spin. They would park during a batch. It needs encryption outside the mutex first|
|Pooled receive buffers|Their allocation is 0.3% of a survivor's profile, and a contribution aliases them until its item is stored|
|Fewer `pwrite` calls in the log|One call already writes a whole block. The cost is in the new pages|
|More concurrent rebuilds|They waited for the gate, not for syncs, and 16 could fill the log's backlog|
|Deferring the margins and the path index|A replacement already defers the index, and its margins are under 2% of its profile|
|A small first window of the scan|It would hide 0.8 s of listing, but every scan would then start with the same keys|

## Rooflines

CPU figures of the machines are from the profiles of `7f61b38`. Floors are estimates from the unit costs of [each item](repair-per-item.md), and
from the [machines' limits](../repair-speed.md#machines).

|Floor|Replacement, 4 vCPUs|Spares, one vCPU|One item onto spares|
|-|-|-|-|
|CPU|8 core-seconds for records and 28 for items: 9 s|8 s on each survivor|38 µs|
|Network|2.4 GB received at 430 MB/s: 6 s|0.28 GB each way: 1 s|1,320 B; measured 1,380|
|Disk|2.1 GB written at 236 to 975 MB/s: 2 to 9 s|0.25 GB written: 1 s; 3 s if cold|1,220 B|
|Policy|1 s between the phases|45 s at the least rate, with the start||

**Replacement.** Its first 40 s had 77 CPU-s: rebuilds 24, merging records 17, `pwrite` 6.5, receiving 4.4, garbage collection 4.0,
scheduling 3.5, opening and sealing 3.2, redialing the benchmark's absent nodes 3.0, and 12 for the load's requests, sending and its own scan.
The whole run took 82 CPU-s, and the test network half as much again. That is **31 s on 4 vCPUs with no idle time at all**, so on these
machines the target needs both a full machine and less work. The structural step is for a helper to add the terms, which saves two thirds of the
target's input, hashes and log records, and needs a new form in the log and the audit.

**One vCPU.** A survivor spends 28 to 31 CPU-s, about 10 of them on the load, and the network half as much again: 45 s, equal to the
least rate. The rest is waiting, because each step needs a claim from nearly every member, and the tail that E addresses. The benchmark
also restarts the group just before its quiet period. A survivor then has about 10 CPU-s of work after it serves (path index 6, item scan 2, margins 1.5),
which one vCPU is unlikely to finish in 10 s; that overlap was not measured.

**Each item.** Two profiles of 10 s on each survivor had 222 CPU-s with the load. In µs for each item: claims on 9 members 26,
contributions of 3 helpers 26 (5 of them in `pread`), the target 12, plans and listing 6, opening and sealing 6, `pwrite` 5, garbage collection 2.5, and the
rest in sockets and scheduling, which the load shares. The claims are furthest from their floor of 9: each is a SHA-256, three
locks and about five cache misses. Reaching 70 µs needs fewer claims, and `repair-per-item.md` says why neither rules for ranges nor 7 members will do.

## On the machines

Three runs each, with 20 s of quiet load before and 30 s after. The hosts were busier in the second series: the quiet read p99 on 4 vCPUs rose from 9-19 to 12-44 ms. The series did not alternate.

|Seconds|`cdf6062`|`d394d18`|
|-|-|-|
|Onto a replacement, 4 vCPUs|45, 42, 43|36, 41, 35|
|Its CPU time|81, 83, 82|68, 79, 68|
|Onto spares, 4 vCPUs|22.8, 20.6, 22.1|20.6, 19.3, 20.4|
|Onto spares, 1 vCPU|69, 63, 72|74, 71, 73|

The one-vCPU tail did not move: the first owner ends after 44 to 51 s and the last after 72 to 75. So neither the stragglers' rate nor the start-up work was its cause. The next guess is the slowest machine's own CPU time, which takeover of whole owners' keys would address. Not built: that, sums by a helper, and a checkpoint for the restart.
