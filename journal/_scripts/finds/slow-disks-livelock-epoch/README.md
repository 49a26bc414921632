# A group with slow disks installs no epoch after one restart

**Class:** availability while the disks are slow (model-labelled). **Promises:** R7, C9 in part; docs/epochs.md: stalled members "are excluded only if 7 members remain".

**Trigger:** two sites have `dev slow --iops 4` (0.75 s a sync), and one member of each restarts.

**Expected:** a new epoch after a few syncs.

**Actual:** neither group has an epoch after 50 s, and 0 of 50 puts succeed. Control (no restart): both keep their epoch, and 14 of 50 succeed.

**Cause (read, not traced):** saves take about `saveTimeout`, so `isSaveOverdue` (`internal/membership/machine.go:238`) toggles at different times on each member. `getAccepted` (`detector.go:180`) excludes up to 3, which starts a round, whose saves become overdue again. Nothing backs off.

**Repeated:** 2 of 2 groups here. Site restarts at 4 IOPS had no epoch in 60 s (cca2dbe) and 110 s (before badc289). With strace delaying fdatasync by 1.2 s, 1 of 4 groups had none for 50 s; 0.4, 0.7 and 2.5 s passed once each.
