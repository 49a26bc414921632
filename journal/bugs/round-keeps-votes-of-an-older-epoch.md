# A round kept the votes of an older epoch (fixed)

**Found** when `TestRollingUpgradeRefusesNoRequest` had one indeterminate put on an overloaded machine. A simulation of such restarts on a contended path failed in 11 of 12 clusters without workers at 3cb27eb, and still in 3 with [tickets](../hot-paths.md). In those three, a confirmation waited until its ballot's timeout.

**Cause.** Votes count together only within one epoch. A round discarded the older ones when no call to the group was pending. But it asked each uncounted voter again at once, so with two of them one call was always pending, and they were asked without end. It also never discarded 8 older votes, although those can lack the share positions of the restarted members.

**Fix.** Older votes are discarded as soon as two members report a newer epoch, and a full set of them once the round is overdue. No cluster of 24 then had a failure. Whether this caused the failure of the real cluster is not known; that test then passed 3 of 3 runs.

**Tests.** `register.TestRoundRepeatsTheVotesOfAnOlderEpoch`, `sim.TestRestartsFailNoContendedWrite`.
