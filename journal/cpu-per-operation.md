# CPU per operation

## Problem

120 node processes in 12 namespaced sites share 32 cores. At 2,400 operations/s of the reference
workload, nodes used 12 cores, gateways 3.5 and the router 3: about 8 ms per operation. The
profile was flat: wake-ups, scheduler spinning, the Go monitor thread (sysmon), system calls and fsyncs.

## Roofline

Counts are derived from the protocol for an uncontended key, not measured.

| Operation | Messages | fsyncs without batching |
|-|-|-|
| Read | 16: 8 requests and 8 replies | 0 |
| Write | About 152: 2 rounds of 28 calls, and 40 commit notices | 56 |
| Mean of 5 reads to 1 write | 39 | 9.3 |

In microbenchmarks, a call and its reply cost 29 µs on one busy core, but 200 µs among 120 mostly
idle processes. A write with fsync cost 110–590 µs. The messages of one operation therefore need
0.6 ms without wake-ups and 3.9 ms with one each. Unbatched fsyncs add 1.0–5.5 ms.

## Variants

| Name | Change | Result |
|-|-|-|
| slack | 0.5 ms of timer slack for nodes and gateways, which lengthens sysmon's 20 µs sleeps | Kept; local cluster only |
| gwp | Gateway GOMAXPROCS 2 instead of 32 | Kept as cores / sites; local cluster only |
| onep | Node GOMAXPROCS 1 instead of 2 | Kept; local cluster only |
| lazy | Commit notices wait 50–100 ms for another message instead of 5–10 ms | Reverted; see below. Its production form is commit `9d95b59` |
| pace10 | fsyncs start at least 10 ms apart | Kept, except for `Sync`, fsyncs under 1 ms and batches over 256 KiB |
| gc | Heap ballast; GOGC 50 in nodes | No CPU gain. Kept in nodes to bound the memory of a large index |
| read | `preadv2` with `RWF_NOWAIT`, without a processor handoff | Removed: within noise |
| pace | Pause for 3 times the last fsync's duration, at most 8 ms | Removed: no gain |
| tick | A busy router worker wakes only every 0.3 ms | Removed: no gain with slack, and it adds delay error |

Commit `a8573b3` holds every variant and `scripts/experiments`, which produced series 1 and 2.

## Measurements

Each series ran on a fresh virtual machine with 32 AMD EPYC vCPUs, through the HTTP gateways, in
an open loop. Cells list runs 1, 2 and 3. Busy cores cover the whole machine, including the load
generator. Windows are only 2–3 s and the order of the variants is fixed, so differences under
1 core are weak evidence. No request failed.

### 1. Each variant alone: 1,800 operations/s, 10,000 secrets, uniform keys

| Variant | Busy cores | Read p50, ms | Read p99, ms | Write p99, ms |
|-|-|-|-|-|
| none | 21.5, 21.3, 19.4 | 39.7, 39.7, 33.2 | 79, 81, 61 | 219, 222, 187 |
| read | 19.9, 21.2, 20.2 | 37.5, 37.2, 33.9 | 69, 76, 64 | 202, 209, 190 |
| gc | 21.9, 20.7, 20.3 | 41.8, 36.0, 33.9 | 78, 69, 59 | 223, 193, 185 |
| gwp | 19.5, 19.3, 17.6 | 35.0, 34.5, 31.3 | 65, 62, 55 | 188, 189, 180 |
| lazy | 20.9, 20.6, 18.7 | 37.8, 35.1, 32.7 | 72, 69, 58 | 191, 194, 182 |
| pace | 21.1, 20.9, 19.6 | 37.0, 35.3, 32.5 | 70, 63, 61 | 204, 198, 192 |
| pace10 | 20.6, 18.9, 17.1 | 35.4, 32.9, 32.4 | 63, 56, 55 | 201, 191, 184 |
| onep | 18.4, 17.8, 16.8 | 32.7, 32.6, 30.9 | 57, 56, 54 | 179, 183, 172 |
| slack | 16.4, 16.1, 16.4 | 31.8, 29.8, 30.9 | 54, 53, 53 | 174, 172, 176 |
| tick | 20.0, 19.6, 19.7 | 34.9, 33.9, 34.2 | 65, 60, 61 | 186, 186, 184 |
| read, gc, gwp, lazy, onep, slack | 14.0, 13.4, 12.8 | 29.9, 29.5, 28.9 | 53, 52, 52 | 177, 169, 168 |

Context switches fell from 636,000–681,000 a second (none) to 364,000–393,000 (last row).

### 2. Added to slack and gwp: 2,400 operations/s, 10,000 secrets, Zipf 0.99

| Added variant | Busy cores | Read p50, ms | Read p99, ms | Write p99, ms |
|-|-|-|-|-|
| none | 18.1, 19.2, 19.9 | 42.6, 39.3, 36.6 | 112, 102, 103 | 362, 333, 332 |
| onep | 17.4, 18.2, 17.9 | 41.0, 37.1, 35.4 | 109, 100, 89 | 347, 314, 326 |
| read | 19.0, 18.6, 19.6 | 38.6, 38.1, 36.4 | 108, 102, 94 | 329, 309, 311 |
| gc | 19.8, 19.4, 19.7 | 43.0, 38.7, 36.9 | 112, 105, 97 | 358, 331, 318 |
| lazy | 18.6, 18.4, 18.8 | 38.9, 36.0, 35.2 | 99, 102, 93 | 341, 318, 337 |
| pace10 | 18.0, 18.1, 18.4 | 38.9, 35.9, 34.8 | 102, 94, 87 | 334, 320, 311 |
| tick | 18.5, 19.2, 19.3 | 41.8, 36.8, 36.8 | 109, 106, 97 | 364, 359, 323 |
| onep, read, gc, lazy | 17.5, 17.3, 17.6 | 35.5, 34.0, 33.7 | 100, 94, 87 | 318, 290, 315 |

The gain of lazy is inside the baseline's range in both series, although it used fewer cores in 5
of 6 paired runs. It was kept at first. Then `TestDisksAndLogsHoldNoPathSecretOrShare` failed on an
overloaded machine: a node still served two shares of a path after an acknowledged write. A later
commit notice keeps the old share for longer, which about 0.7 cores do not justify.

### 3. Production code during a rack repair: 1,800 operations/s, 5,000 secrets, Zipf 0.99

The concern was that repair would delay reads on a node with one processor. It did not at this
size, about 1,100 rebuilt items. A long repair was not measured. Versions alternated, each on a
new cluster, and no answer was wrong. Busy cores are from before the kill.

    sharevault bench --http --rate 1800 --warmup 3s --duration 9s --kill rack:0/3 --wipe --kill-after 3s

| Version | Busy cores | Read p50 in repair, ms | Read p99 in repair, ms | Write p99 in repair, ms | Repair, s |
|-|-|-|-|-|-|
| Before (`a8573b3`) | 23.1, 21.6, 22.2 | 55, 57, 51 | 166, 149, 128 | 439, 444, 369 | 3.3, 3.7, 3.3 |
| After (`9c0db73`) | 13.8, 14.6, 14.5 | 36, 37, 34 | 105, 102, 93 | 364, 328, 364 | 3.1, 2.9, 2.9 |
| After, node GOMAXPROCS 2 | 14.8, 15.4, 15.2 | 40, 36, 35 | 120, 103, 102 | 404, 338, 332 | 2.9, 2.9, 3.2 |

The conditional form of pace10 was measured only in this combination. Both "After" rows include
lazy, so the final code probably uses about 0.7 cores more; it was not measured again.

### A failed measurement

The first comparison ran at 4,800 operations/s, far past capacity. Every variant had latencies of
several seconds, so it attributed nothing.

## Remaining bottleneck

At 1,800 operations/s, the machine's CPU per operation fell from 12.3 ms to 8.0 ms (medians of
series 3, with lazy). Most of the gain is in how the local cluster runs its processes, and does not apply to
one node per machine. The combined variants of series 1 still switch context about 210 times per
operation, or 5 times per message: each message wakes a router worker twice and its receiver once,
and a connection is too idle to batch. Writes cause two thirds of the messages and all fsyncs. A
further large gain needs fewer messages, such as one relay per site for accepts and commit notices,
which was not tried. Capacity after these changes was not measured.

## Profile-guided optimization

Commit `83a31d3` builds with a profile of nodes and gateways. In four alternating runs on 16 vCPUs, the
mixed workload ran at 14,466, 13,691, 13,492 and 15,161 operations/s with it, and at 13,356, 14,176,
14,500 and 15,952 without. The other three workloads gained nothing either, so it was removed.

Compaction takes 15% of the nodes' time in that benchmark. More garbage in small stores would save most
of it, but nothing at the design size, so it was not tried.

## Cost of the features after 1dced01

Method: an otherwise idle machine of 32 AMD EPYC vCPUs, and a fresh `dev up` of 50 nodes for each run.
`bench --http --secrets 20000 --zipf 0` preloads, and then runs with `--rate 2000 --seed 1`, the design
load of 40 operations/s for each node. CPU is `utime` plus `stime` of `/proc/PID/stat` over 15 s, from 6 s into
the load, divided by the offered operations. It includes idle costs, and omits the generator. Saturation is 5 s with
`--concurrency 1024`, with the generator on the same cores. Versions alternate. No request failed and no answer was wrong.

|Commit|CPU µs for an operation, each run|Median|Nodes|Gateways|Collector|
|-|-|-|-|-|-|
|47cdc59|4,623, 4,408, 4,293, 4,459, 4,673|4,459|2,760|1,674|24|
|b988dc6, [signed proposals](lying-nodes.md)|4,440, 4,337, 4,529, 4,721, 4,607|4,529|2,813|1,692|25|
|1dced01|4,421, 3,974, 4,213, 4,205|4,209|2,624|1,586||
|d968b12|4,743, 5,037, 5,130, 4,870|4,954|3,159|1,724|77|

The first pair differs by 1.6%, which is inside the spread and below the limit of 5%. The second differs by 18%.
Its write median fell from 16.9 to 13.6 ms, and its saturation throughput fell by 22%: from 18,294, 20,724, 20,120 and
20,661 operations/s to 16,804, 16,324, 12,833 and 15,675.

Single changes to 8f388c9 followed, on another machine and with a window of 8 s:

|Variant|CPU µs|Write p50, ms|Saturation, operations/s|
|-|-|-|-|
|Unchanged|5,126, 5,272, 5,204|14.5|17,053, 16,030, 16,115|
|Commits always paced, as before 5ae71ec|4,753, 4,766, 4,714|18.0|15,457, 17,288, 16,454|
|Writes never avoid a slow member (`timeLimit` of an hour)|5,220, 5,176, 5,101|14.1|16,693, 17,595, 17,329|
|The tolerance of writes includes 10 times the batch delay|5,229, 5,262, 5,069|14.2|16,387, 16,053, 17,100|

- Half of the rise buys 3.5 ms of write latency. A node at the design load has spare CPU, so that stays.
- A profile at saturation showed refreshes and repairs without any fault. Writes take queueing for slowness and spend
  spares: after the preload, 1, 2 and 9% of the stripes had used one, and none without the avoidance. I guessed
  that this explained the lost throughput, but it is at most 7%. The larger tolerance did not stop it. Not fixed.
- The rest of the lost throughput is not attributed.
