# The ageing run

**Problem.** Every test started from a fresh cluster, so none saw spares run out, logs pile up or the proof end for good. The mechanisms against that each had their own test. Nothing showed that they hold together through months of deaths. [Verification](../docs/reference/verification.md#ageing) has the method and the figures of the passing run.

## Pace

|Option|Verdict|
|-|-|
|Wait for health and a spare margin before each death|Passes at any speed of renewal, so it proves nothing about keeping up|
|Poisson arrivals at the compressed rate|With a mean of 15 s, a fifth of the gaps are under 3 s, and three deaths within one repair are routine. In production they are 0.002 a year. It would test the compression|
|Shorter timers in the nodes|Not the defaults|
|**A fixed schedule with jitter, and a data size that makes the work per second 7 times that of production**|Chosen. The harness counts the deaths that spares took over before the replacement, because a quick replacement would use no spare|

The rule for growth was fixed before the first run. Means of thirds beat peaks: linear growth gives 1.67 against 1.5, and one slow audit round does not decide. The reboots are placed so that the two compared thirds have one each. Logs follow a sawtooth of 2 minutes, which thirds of 350 s average out. Thirds of 210 s do so less well: one such run gave 1.13 for the gateways' logs.

## Every full run

The machine had 32 cores, and other jobs on its processors and its one disk.

|Run|Commit|Load average|Result|
|-|-|-|-|
|1|Before grants and leases|60 to 800|Failed. 300 deaths, every secret read, all histories linearizable, PROVED. But up to 112 stripes were beyond local repair, the audit's state grew by 1.16 and the collector's memory by 1.23|
|2|d963de4|350 to 800|Stopped after 10 minutes with the same damage. Still PROVED|
|3|96cacd6|100 to 330|Failed on one condition: 5 stripes were beyond local repair for 10 s. All else passed, with 215,696 of 215,696 operations answered|
|4|a78bb61, without cgo|50 to 150|**Passed**, with the seed of run 3. No event ended more than 0.7 s late, against 4.0 s in run 3|
|5|2e40c69, without cgo|25 to 150|**Passed**: 215,641 of 215,641 answered, PROVED, collector lag at most 17 s, 5 racks repaired in 7.7 s|
|6|55ce7038, without cgo; joins, on 8 cores and a shared disk|About 400|**Failed** on one condition: 216,147 of 218,072 answered (99.12%). Events were up to 20 s late. Every history was linearizable, and the audit PROVED|
|7|62b1c3ef, without cgo; joins, on 8 cores and in memory|Not recorded|**Passed**: 300 joins without the authority's key, 217,918 of 217,918 answered, PROVED, collector lag at most 18 s, 5 racks repaired in 18.1 s|

Runs 6 and 7 were `dev age --seed 3`. A second cluster ran on the cores of run 6, at idle priority, which does not limit its I/O; the latest events fell into its offline recovery. That run did not log when operations failed, so the cause is an inference. Each event now logs that count. The code also changed between the two, though not for this failure.

Runs 1 and 2 ran beside each other and three more of these clusters, at a CPU pressure of 88% and an I/O pressure of 97%. Repair then fell behind a death every 15 s, and third losses followed. That was a mistake in the use of the machine, and shows what the fixed schedule is for: it fails when repair does not keep up.

In run 3, a replacement took 5 s from its start to the end of its catch-up, against under 1 s early in run 1, and the schedule began a rolling reboot of its group 2 s later. The counts match stripes that still lacked two items and had a third on the rebooting node: they vanished as it returned, without a rebuild. The samples do not name the group, so this is inferred from the times. The condition stayed as it was. No change between runs 3 and 4 was aimed at this failure: the machine was quieter.

## What the runs found

- A scrub that met a segment in the middle of its removal warned of an unreadable summary, and searched the whole index. Fixed.
- **The collector's memory looked like a leak:** its minimum rose by 2.5 MB a minute in run 1. Split by mapping in run 3, the Go heap stayed at 19 to 25 MB, and the C heap, which only Pebble uses, went from 22 to 51 MB in 7 minutes and to 59 in 8 more. Its block cache may take 1 GiB, so a slow rise up to that is possible in a build with cgo. Releases are built without it.
- **The short form failed on 2 contended cores** with the fixed schedule: events were 100 s late, and 5 stripes were lost. That made it a speed test, so it now uses `--closed-loop`. In return it demands that every death is repaired completely before its replacement.

## Seeded bugs

Two `go build -overlay` mutations ran on 40 nodes with 200 secrets. `TestAgeingDetectsSeededBugs` has 10 symptoms on a fake cluster.

|Mutation|The run's only complaint|
|-|-|
|Renewal polls no node (24 deaths)|171 items of the lost racks have no eligible spare|
|The audit deletes no file (168 deaths)|Collected logs grew by 1.63|

## The faults that were seen at 1dced01

Each was repeated at d963de4, on 50 nodes with 1,000 secrets.

|Experiment|Then|Now|
|-|-|-|
|Each member of a group dies and is replaced, with no wait for renewal|Up to 57% of the items not repaired|All repaired, in 3.1 to 6.1 s. Up to 55 items waited for a refresh|
|Three more deaths without a replacement|Stripes beyond local repair|All repaired, in under 4 s each|
|Each member stops for 5 s, by SIGSTOP or SIGKILL, and then one dies|Nothing repaired|All repaired in 3.2 s|
|Spares take slots, the site is rolled back, and another node stops|A second slot|PROVED. The 3 and 16 stripes that were refreshed after the snapshot were beyond local repair, as is any write that a whole site has lost|
|The same with a wipe and `rebuild`|A second slot|PROVED. 369 items waited for a refresh, and all were repaired in 4.9 s|
|Nodes of different sites die with their logs|Nine gaps for good|PROVED in every run above|
|The collector is down for 4.5 minutes at 200 operations a second, and a node dies meanwhile|No collector|Repaired in 4.1 s. No request refused, and 4 writes of the hottest path timed out on the starved machine. The 45 MB of backlog were shipped in 4 s, and proved and pruned in 48 s|

In the two experiments with a rollback or wipe of a site, its logs were shipped first. The tail of a site that dies at once remains a gap.
