# Excluded slow disks interrupt the epoch repeatedly

**Found by** a model developer, in the membership simulation only: with 2 or 3 slow disks and at least 7 fast ones, the group has an active epoch in 78 to 93% of the samples of a minute. The numbers are the same before and after [the fix for stalled disks](stalled-disk-among-slow-disks-livelocks-epoch.md).

**Cause (by reading).** An excluded member stops being overdue when its save completes, and returns after a backoff of at most 16 s. The round that admits it withdraws the view until its next save is overdue.

**Fix.** A member's save level falls only after 4 faster saves, which it makes while it is excluded. On 40 processes, with 3 disks of 1.3 s a sync and one restart, a fast member installed 1 epoch in 45 s, not 12 (one run each). [The design](../stalled-rounds.md) has the options and costs.

**Tests.** `membership.TestSlowDisksStayExcludedUntilTheyRecover`. `TestEveryDiskMixWithSevenSavingMembersKeepsAnEpoch` now requires an epoch in every sample.
