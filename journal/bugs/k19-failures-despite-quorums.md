# Requests fail although quorums exist (fixed in the simulation)

**Found** in [fault campaigns](../fault-tests.md) and [promise checks](../promise-check.md). In the latest case, a check-and-set on a hot path was sent as another site was killed, and ended indeterminate after 4.1 s.

**Attempt.** In the simulation, 6 clients repeated check-and-sets on one path, and the site of its first relay was killed or paused. No run violated a safety check.

|Clusters|Clocks|Result|
|-|-|-|
|96 with random latencies|Equal|In 3, some requests timed out as indeterminate|
|12 with 50 to 100 ms between sites|Equal|In 1, 6 requests were indeterminate; none without the kill|
|24 with random latencies|Up to 10 s apart|In 3, 10 to 33 requests were indeterminate within 1 s. In 1, 56 were refused|

The refusals did not recur after the fix of [optional handoffs](slow-site-takes-handoff-of-dead-site.md), though other commits came between the runs.

**Probable causes**, from reading. After the loss of a relay, clients pass their commands to further delegates and then run their own ballots, which preempt each other on long links. With skewed clocks, a later birth evicts decisions after 3 s of clock difference, and the fence cannot show whether a delegated command had applied.

**Narrowed.** A client's own delegate kept repeating ballots for a command that another had decided, and the backoff after a preemption ignored round trips. With 50 to 100 ms between sites:

|Change|Clusters with an indeterminate request after the kill|
|-|-|
|Neither|4 of 60|
|No further ballot for a command whose writer has finished|1 of 60|
|The backoff's bound includes 4 round trips|2 of 60|
|Both, kept|0 of 60, and 3 of 300|

The cost is a longer wait after a second preemption. The tests are in `register/delegate_test.go`. A test of the 4 failing seeds was dropped: after other commits, seed 15 showed the remaining symptom. 5 of 300 clusters then had it. A cause of failures with [stalled disks](stalled-site-times-out-contended-writes.md) is fixed; the run that first showed them was not repeated.

**Tried for clock skew, not kept.** Each decision stored the voters' time, and was evicted only after 3 s by that time too. A fenced reply also named the version of the oldest kept decision, which shows that a later command never applied. None of 60 clusters had the symptom, but their runs of 3 s hardly evict anything. It changes the record format and the rule for definite refusals, and was not verified enough for that.

**Not attempted.** The failures in the `lose` campaign and after CPU starvation.

**Fix.** [Tickets and reservations](../hot-paths.md). Tests: `sim.TestSiteFailureLeavesNoCheckAndSetIndeterminate` and `TestClockSkewFailsNoCheckAndSet`.
