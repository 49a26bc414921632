# A put over a lost unfinished put often ends indeterminate, with all nodes up

**Class:** the remedy of a known bug fails. It heals after repeated attempts.

**Promises:** C7, O13. K32 and K33 say that a new put unblocks the path.

**Trigger:** as in `chain-restore-stops-at-unfinished-put`: all processes die during puts, and three of four sites return to snapshots. Each path then gets one unconditional put.

**Expected:** each put succeeds.

**Actual:** 58 and 52 of 240 puts fail; those printed are indeterminate. With `ATTEMPTS=3`, one path still failed in 1 of 3 runs.

On such a cluster, `import --overwrite --restore-destroyed` exited with 5 in 2 of 4 runs, and left 2 and 3 paths unreadable. On those 3 paths, `put`, `put --cas 2` and the import first ended indeterminate or left them blocked. Later attempts succeeded, within 3 minutes.

**Cause:** not established. Plain puts fail too, so it is in the register, not in the import. Start at `proposeState` (`internal/core/register/proposal_state.go:15`), whose aborts a delegate does not retry (`Delegate.DecideCommands`).

**Repeats:** 2 of 2. The control, without the return to snapshots, has 0 of 240, twice.

**Elsewhere:** `chain-restore-stops-at-unfinished-put` tolerates half of the paths, so it can pass with this bug.
