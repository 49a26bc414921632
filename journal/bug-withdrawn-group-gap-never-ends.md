# The gap of a withdrawn group did not end (partly fixed)

**Found by** a model tester: script `withdrawn-group-gap-never-ends`. A group was added, started, stopped and withdrawn, and no `audit --since` passed afterwards.

**Cause and fix.** Collectors refuse the logs of an unpublished group, so this is [the withdrawal of a group without logs](bug-withdrawn-group-stops-audit.md). Commit bfee65d ends the gap at the removal.

**Open.** In one run after that commit, `audit --since` was proved. The script still fails, because the collector reports the period before the removal as a gap.

**Tests.** `audit.TestGapOfARemovedGroupWithoutLogsEnds`, and `TestWithdrawnGroupLeavesNoGap`, which is expected to fail.
