# A saved state advances past the proof's end

**Class:** false verdict. **Promises:** B3, S15. Left by 0a3f467, not caused by it.

**Trigger.** A stopped cluster restarts, serves puts and dies without shipping. `audit --state S --until T` correctly ends its proof before the restart. Three of four sites then ship, and the command is repeated.

**Expected.** NOT PROVED, as with a new state.

**Actual.** Proved until T, all claims `proved`, no gap, although site 0's logs are absent and other logs show that it ran.

**Cause (by reading).** `findProofEnd` limits only the report. `advanceProof` (internal/audit/coverage.go:277) saves `NodesUntil` and `ProvedUntil` as T. laterlife.go:122 then ignores later lives before T.

**Fix idea.** Limit both saved times to `findProofEnd`, and adapt `runWithState`'s wait for `ProvedUntil`.

**Repeated.** 5 of 7; `CONTROL=1` passes 2 of 2. A missing client send can mask it with another gap, so run it 5 times. On identical logs, f75c31e gave the same verdicts (4 of 4, 2 of them false).
