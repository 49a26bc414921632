# A saved proof ignores late evidence of a restart

**Class:** false verdict. **Promises:** B3, S15. Left by f418a6b; its parent has it too.

**Trigger.** Four of five stopped sites restart and die without shipping. One node of the fifth then runs and ships. `audit --state S --until T` proves until T (a known issue). Three sites ship, and the command is repeated.

**Expected.** NOT PROVED, as with a new state: the logs now show that site 0 ran, and its logs are absent.

**Actual.** Proved until T, all claims `proved`, no gap.

**Cause (by reading).** internal/audit/coverage.go:104 moves the proof back only to the last block of any node, which is after T. laterlife.go:122 then raises `from` to `NodesUntil`, although the evidence precedes it.

**Fix idea.** Report the gap whenever an announced life without a log precedes `until`.

The script has no puts: the four sites wait for the fifth before they serve.

**Repeated.** 3 of 3 with both commits; `CONTROL=1` passes 1 of 1.
