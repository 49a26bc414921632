# `rebalance` stalls in a cluster that secrets have filled

**Class:** availability of an operator's tool (model-labelled); no data lost. **Promises:** the journal of 96f6b42 expects a full cluster to grow; docs/operations/grow.md only warns of full members.

**Trigger:** puts fill all 50 disks to their reserve. The operator adds empty groups and runs `rebalance`.

**Expected:** it ends, and puts succeed again.

**Actual:** exit code 1 in `moving_secrets`, naming no cause, after 0 of 1,024 moves (2 added groups) or 128 of 2,046 (`ADDED_SITES="0 1 2 3 4"`). All targets are empty groups. Puts keep failing. Stall timeouts were 30 and 40 s.

**Cause (inferred, not traced):** the last puts hand stripes off to the fifth site, and these cannot return to their full primary group. A move into that site gets `MoveAfterReturn` (`internal/register/move.go:183`), which holds up the batch and so the moves that would free space. `status` shows 4 and 16 stripes handed off.

A second obstacle showed with disks filled by a file: a range's second move needs a refresh, which full nodes refuse.

**Repeated:** 2 of 2 at 96f6b42, 1 of 1 at 743ae37, so no regression. `CONTROL=1` passes. So does a new site (`ADDED_SITES=5`), with 4 stripes handed off beforehand.
