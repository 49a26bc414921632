# Three slow disks and one stalled disk leave a group without an epoch

**Class:** availability while the disks are faulty (model-labelled). **Promises:** R7; docs/epochs.md: the save timeout follows "the slowest disk that an active epoch needs".

**Trigger:** in each of two groups, 3 members have `dev slow --iops 4`, one member's syncs hang, and another restarts. 9 members can save.

**Expected:** an epoch without the stalled member.

**Actual:** neither group has an epoch 25 to 40 s later, and 0 of 50 puts succeed.

**Cause (read):** 5c0482a is incomplete. `getSaveTimeout` (`internal/membership/saves.go:34`) ranks estimates of *completed* saves, so the stalled disk counts as the seventh fast one and the timeout stays 1 s. The slow members become overdue in each round, and `getAccepted` (`detector.go:180`) then excludes either all overdue members or none. `TestStalledDiskAmongSlowDisksIsExcluded` has 10 slow disks, which hides it. A member that is reachable but excluded for a failed link should have the same effect (not run).

**Repeated:** 2 of 2 groups at 96f6b42; control pending.
