# `rebalance` stalled in a cluster that secrets had filled

**Fixed.** No data was lost.

**Found by** a model tester. Puts filled all 50 disks to their reserve, and empty groups were added to existing sites. `rebalance` exited with 1 in `moving_secrets` and named no cause, after 0 of 1,024 moves with 2 added groups and 128 of 2,046 with 5. Puts kept failing. With a group in a new site, the run ended. The stall is older than the [fix for one full member](full-member-blocks-rebalance.md).

**Causes.**

1. Inferred from `status`, and shown in a unit test: the last puts hand stripes off to the fifth site, and these cannot return to their full primary groups. A move into that site has the step `MoveAfterReturn`. Its batch waits, and with it the later moves that would free the space.
2. A move can need a refresh, which one full node of any of the 4 groups refuses. This stalled both runs below, with no stripe handed off at their end.

**Failed attempts**, neither of them kept. Each started the next move of every other key range beside a batch that had stalled, and had one run of the script.

|Extended after|Result|
|-|-|
|A stall on `MoveAfterReturn`|Stalled at 128 of 1,024 moves on a refused refresh|
|That, or a refresh that a full node refused|Stalled at 512 of 1,024 moves on a refresh that one node refused. 30 of 30 puts succeeded again, and no secret became unreadable|

Ending a batch without the waiting secrets was rejected on paper: their stripes would stay indefinitely in groups that no longer catch up on the key range. A fix probably has to let the refresh before a move use part of the disk's reserve.

**Fix.** The idea that was rejected on paper, with a limit: once only blocked secrets remain and none has progressed for 30 s, the batch ends without them, and the last pass moves them or fails. A stripe that stays behind is in the state of any late write, which the last pass already handled. Its group does not catch up on the key range until then, as a handoff group never does. The reserve was not used: every node of a full cluster would need it, and a handoff whose primary group is merely slow would still block.

**Result.** The script needs 24 MiB disks and 65,000-byte values since compact items. In one run, with 3,420 secrets, both causes showed, in batches 2, 5 and 6. The run finished 1,024 of 1,024 moves in 116 s, 30 of 30 puts succeeded, and the audit was proved. `ADDED_SITES="0 1 2 3 4"` was not run.

**Tests.** In `rebalance`, `TestHandoffThatCannotReturnBlocksOnlyItsOwnSecret`, `TestOnlyAFullDiskPostponesACopy` and `TestFailedBallotsAreNotPostponed`. Commit 5638d9a3 has the script, in `journal/_scripts/finds/full-cluster-cannot-grow`.
