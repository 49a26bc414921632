# One put with a fast clock makes other clients' puts indeterminate

**Class:** availability. **Promises:** C7, C11, H13.

**Trigger:** 30 HTTP writers share one path. One `sharevault put` of that path runs with a clock that is 2 minutes ahead. No process fails or pauses.

**Expected:** a write is indeterminate only without a quorum, or after a stall of over 3 s. Contending writers take turns "also through skewed clocks".

**Actual:** about 5 puts of the correct gateways answer 424 for each such put, within 0.21 s of their request. Settling cannot resolve them.

**Cause:** `getDecisionTime` (`internal/core/register/command.go:241`) clamps the voters' time to 60 s around the command's birth. With a larger skew, `recordDecision` finds every result older than 3 s, keeps 4, and raises the fence over the commands in flight.

**Repeats:** 3 of 3 (54, 47 and 60 in 10 trials). `CONTROL=1`, with an offset of 0, passes.

**Elsewhere, by reading:** the future birth then stops evictions until the path has 2,048 results. When it reaches the fence, `NewTimestamp` carries it into each writer's births for all paths, until that process restarts or its clock catches up.
