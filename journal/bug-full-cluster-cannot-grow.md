# `rebalance` stalls in a cluster that secrets have filled

**Open.** No data is lost.

**Found by** a model tester. Puts filled all 50 disks to their reserve, and empty groups were added to existing sites. `rebalance` exited with 1 in `moving_secrets` and named no cause, after 0 of 1,024 moves with 2 added groups and 128 of 2,046 with 5. Puts kept failing. With a group in a new site, the run ended. The stall is older than the [fix for one full member](bug-full-member-blocks-rebalance.md).

**Causes.**

1. Inferred from `status`, and shown in a unit test: the last puts hand stripes off to the fifth site, and these cannot return to their full primary groups. A move into that site has the step `MoveAfterReturn`. Its batch waits, and with it the later moves that would free the space.
2. Seen with disks that a file had filled: the second move of a key range can need a refresh, which full nodes refuse.

**Test.** `rebalance.TestHandoffThatCannotReturnStallsABatch` is expected to fail, and covers the first cause. The script is `_scripts/finds/full-cluster-cannot-grow`.
