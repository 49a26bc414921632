# Loss statements for two sites in turn revoke the proof of an earlier restart

**Class:** lasting gap for an honest cluster. **Promises:** S16, S17. **Regression** of 06a1d01; 65e2c59 passes.

**Trigger:** the cluster restarts cleanly. Later, site 3 is unreachable, is declared `--lost`, and resumes without a restart. Any time after that, so does site 4.

**Expected:** PROVED: every log is complete and linked, and the faults did not overlap.

**Actual:** all 9 claims have a permanent gap at the restart, which was proved before. The collector proves the later time.

**Cause:** `isLossDeclaredAfter` (`internal/audit/unlinkedstops.go:58`) assigns a statement from any time in a life to the period before that life. Statements about 7 members in each of two groups suffice, also one node at a time (unit test).

**Repeated:** 2 of 2; the control passes.

**Smallest safe fix:** none without a period in the statement. Bounding `until` by `next.StartedAt + margin` widens the false proof of `restart-before-loss-statement-proves-unlogged-life`. Keep the code, and list the issue.
