# One driver for bulk jobs

## Problem

At 40 million secrets, a site's rebuild would take 10 hours, a refresh 4.6 days and a key rotation 5 days. All three figures came from constants, not from capacity: 100 MB/s, 100 refreshes a second, and 16 paths in progress. The constants were low because no job noticed its effect on clients. Each job also had its own code to scan, exclude nodes, retry and report. A refresh scanned all keys again after every 524,288, which is 76 scans.

The targets are a site in 1 hour (3,700 stripes a second), and a refresh or rotation in 6 (1,850 a second).

## Decisions

**Pages with cursors, not key ranges, are the driver's unit.** Export and rotation list by path, and the others by key. `bulk.Job` has parts that emit pages, and `keyscan.NewJob` makes the windows of a node scan such pages. The driver has 900 lines. The four jobs and `keyscan` lost 1,175 lines and gained 1,474, which include retained versions, shards and postponed moves.

**Workers are processes of the command, each with `--shard`.** The alternative was to send ranges to the gateways. It was not built: a refresh at the target rate needs 15 cores, which would come out of the gateways' latency, and a rebuild's listing needs the operator's role. The cost is that nobody takes over a dead shard.

**Only a rotation has a checkpoint.** The other three find their remaining work in the cluster, by a scan of metadata. A rotation must read each secret to learn its key.

**A refresh gives up "oldest first".** The first scan takes the exposed writes and a minute of old ones, and a second scan the rest. All 10 members of a group now report, instead of 7 chosen ones, so a member that fails needs no second attempt.

**Jobs yield by a probe of their own.** The pool's congestion estimate samples only foreground connections, and is a median over all nodes, which one site's rebuild does not move. The probe takes the median of 3 members in each group, and the highest group.

The first rule was "lower the concurrency above 2 ms". On a machine that other jobs had overloaded, an import then stayed at one slot, 35 secrets a second, with no client at all. The rule now also tolerates twice the delay that remains at the least concurrency, up to 30 ms. Without the probe, 2,048 concurrent refreshes on 3 cores exceeded the 10 s call timeout, and 1,303 of 3,001 were counted as superseded, probably by their own earlier attempt. A later `--before` found nothing due.

## Profiles

These ran on 3 shared cores with 40 nodes, once each. Node times exclude 0.6 idle cores.

The nodes spent 31% of a refresh in system calls, 14% in the scheduler and 11% in `sysmon`, against 18% in the handlers. A driver that starts one item whenever one ends gives each call its own packet. It now starts up to 32 neighbouring keys together:

|Refresh of 2,001 secrets|Time|Nodes, each|
|-|-|-|
|32 in progress, started singly|17.9 s|11.1 ms|
|32 in progress, started 16 at a time|14.2 s|8.5 ms|
|128 in progress, started 32 at a time|11.4 s|6.4 ms|

The first of these runs followed the preload directly, so it may include some of its background work.

A wrong guess: that a rebuild needed a new protocol, because 168 terms of 1.6 KB need 1 GB/s for the target. Compact items had already made a stripe 38 KB, and so 140 MB/s. Its handlers take 29% of the nodes' time, or 10 ms a stripe, which is 37 of 2,400 cores at the target. So these were left undone:

|Idea|Gain|Why not|
|-|-|-|
|Two sums over disjoint helpers instead of three|A third of the terms|It no longer detects a whole wrong site|
|Rebuild the 4 shares, and repair the pieces locally|3/7 of the terms|Each item needs the digests of all 7, so this needs a new kind of sum|
|Keep a helper's record and item for its 7 targets|At most 10% of the nodes' time|A helper could answer for a destroyed secret|

## Results

[The benchmarks](earlier-benchmarks.md#bulk-jobs) have the table. On 120 nodes beside clients, a refresh ran at 360 to 480 a second and a rotation at 410 to 640. Five times the nodes would meet 6 hours, narrowly for the refresh. That extrapolation assumes that the shared CPU was the limit; it does not hold if the probe reacts to something that does not shrink with the cluster. A refresh raised the read p99 by 4 to 10%.

**The benchmark failed in part.** Each run was limited to 105 s. At 4,000 secrets it ended in the step `rebalance`, which adds a group and waits for the moves, and at 16,000 in the rotation. It left no log, so it is unknown whether that step was slow or stalled. Rebuild and rebalance thus have only figures from shared cores, and the rotation one size:

|Job on 3 shared cores|Stripes|Time|Read p99, against 80 ms without a job|
|-|-|-|-|
|Rebuild|284|8 s|296 ms|
|Rebuild|3,001|40 s|No clients|
|Rebalance, 4 batches|153|25 s|117 ms|
|Rebalance of a full cluster, 8 batches|3,423|116 s|No clients|

Even the least concurrency saturates 3 cores, so those latencies say little about the probe. The next measurement is `scripts/bulk-benchmark` with `rebalance rebuild` at two sizes on an idle machine.

## Independent test

The tester was a model. **The rebalance was slow, not stalled.** On 4 shared cores, once each:

|Cluster and clients|Job|Time|
|-|-|-|
|5 sites, 2,000 secrets, 200 requests a second|Rebalance: 512 moves, 1,085 stripes|35 s, after 27 s for `status --wait-healthy` and `dev add-group`|
|The same, beside other tests|Rebuild: 1,724 stripes|53 s|
|12 delayed sites, 400 secrets, 20 requests a second|Rebalance: 441 moves, 158 stripes|70 s, of which about 30 s preceded the first move|

The placement by distance moves 441 key ranges for one new group, in 4 batches that each publish a map and wait for the votes. So the time depends little on the number of secrets, and 105 s for all steps was too short. The run at 2,400 requests a second was not repeated, and both jobs still lack figures from an idle machine.

|Find|Cause|Fix|
|-|-|-|
|`keys writer rewrite` failed for every lost old version|It counted as unreadable at its third attempt. The mock failed at once, but a cluster takes 5 s, so the retries ended after the second. A quick failure was given up after 0.4 s|It counts as unreadable 2.5 s after its first failure|
|A lost old version stalled a drain, with only a count of items|A move to a former site needs a refresh. The earlier test drained within a site|The error names the path and version. A copy without the refresh could give a site two stripes, and an automatic destroy could erase a version whose disks return|
|A rewrite printed "50% done" throughout|The reserved paths are one of its two parts|No estimate without the fractions of pages|

These found nothing:

- All 10 nodes of the former group of an unmoved stripe were replaced, 3 at a time. Its 3 versions kept 7 items, and the next run moved them.
- `rebalance --lost-site` finished beside 4 lost old versions.
- Both shards of a rewrite of 1,500 secrets were killed 3 times under writes. No value remained under the old key. No kill followed the end of a page of user paths, so only unit tests cover a resumed cursor.
- Of 10 refresh passes during or just after a rebalance, 9 were complete and left no version due. The other reported a failed scan, because the map changed throughout its 3 s of retries.
- A target group with 5 nodes out of space stalled its batch, and named a full node. Nine nodes of the former group were then replaced. With space and a rebuild worker, the next run ended whole. The in-memory disk has no reserve, so only unit tests cover a postponement for full disks.
