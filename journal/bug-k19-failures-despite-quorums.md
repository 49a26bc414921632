# Requests fail although quorums exist (open)

**Found** in [fault campaigns](fault-tests.md) and [promise checks](promise-check.md). In the latest case, a check-and-set on a hot path was sent as another site was killed, and ended indeterminate after 4.1 s.

**Attempt.** In the simulation, 6 clients repeated check-and-sets on one path, and the site of its first relay was killed or paused. No run violated a safety check.

|Clusters|Clocks|Result|
|-|-|-|
|96 with random latencies|Equal|In 3, some requests timed out as indeterminate|
|12 with 50 to 100 ms between sites|Equal|In 1, 6 requests were indeterminate; none without the kill|
|24 with random latencies|Up to 10 s apart|In 3, 10 to 33 requests were indeterminate within 1 s. In 1, 56 were refused|

The refusals did not recur after the fix of [optional handoffs](bug-slow-site-takes-handoff-of-dead-site.md), though other commits came between the runs.

**Probable causes**, from reading. After the loss of a relay, clients pass their commands to further delegates and then run their own ballots, which preempt each other on long links. With skewed clocks, a later birth evicts decisions after 3 s of clock difference, and the fence cannot show whether a delegated command had applied.

**Not attempted.** The failures with a stalled disk, in the `lose` campaign, and after CPU starvation.

**Tests**, expected to fail: `sim.TestSiteFailureLeavesCheckAndSetsIndeterminate` and `TestClockSkewLeavesCheckAndSetsIndeterminateBeforeTheirTimeout`, which needs no failed site.
