# A collector that audited slower than logs arrived filled its disk

**Found by** the [same run](deferred-uploads-flood-collector.md) at 15 times the design load. One collector had 24 GB of disk, and a third of its CPU time was stolen. Its proof stopped after 85 s. After about 4 minutes it had 20.9 GB of logs, 3.5 GB in `audit-state/` (1.5 GB before that round) and no free byte, and its database retried a write without end. The other three reached 9 to 12 GB of logs.

**Cause.** Nothing tied the admission of current frames to the audit. The [pacer](collector-backlog-fills-disk-permanently.md) exempts frames under 15 s old, and a sender that is never deferred has no others. Logs therefore grew to the reserve of 2 GiB, and the next round needed more than that.

**Wrong guess:** that one round had grown without a bound. A round reads at most 17.5 s of each log, but at 160 MB/s that is 2.8 GB.

**Fix.** The collector counts the bytes that it has stored since a round last ended without a backlog. From half the reserve, at most 1 GiB, no frame is exempt. Between two such rounds it therefore stores that budget and one window of 15 s. At the design load, 1 GiB is 86 s of log, and a round follows every 5 s. A frame from the future counts as current, because it would otherwise move the window ahead and end all pacing.

**Options rejected on paper.**

- *Refuse every frame beyond a byte limit.* The fastest senders would take the budget, and the audit saves each record whose counterpart is missing. That was the first failed attempt at the pacer.
- *Bound a round in bytes.* The logs would still reach the reserve.
- *Prune what earlier rounds have audited before a round starts.* Each round has already done so.

**The rest of the bug.** Pacing left a deadlock. Pruning followed a saved state and needed a whole segment, so incomplete segments (up to 10 GB for 600 senders) and a state that had taken the reserve stopped each other for good. [A collector now frees its own disk](../collector-disk.md).

**Tests.** `collector.TestSlowAuditPacesCurrentFramesBeforeTheDiskFills`, `TestFrameFromTheFutureDoesNotEndPacing`, `TestFullCollectorDiscardsUnreadLogsAndFetchesThemAgain`, which replaces the expected failure, and `TestIncompleteSegmentAtTheReserveIsCompletedAndPruned`.
