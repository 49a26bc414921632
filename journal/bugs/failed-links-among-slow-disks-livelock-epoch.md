# Failed links among slow disks leave a group without an epoch

**Found by** a model tester, by reading, and shown in the membership simulation only: with 3 slow disks and a member that has lost its links to 2 others, the group has no active epoch in 120 samples over a minute.

**Cause (by reading).** `getSaveTimeout` ranks all reachable members. The member with failed links counts as the seventh fast disk although no epoch can contain all 7, so the slow members that the epoch needs become overdue in each round.

**Fix.** Disks no longer exclude a member by themselves. They order the cliques, so only members that can form an epoch together are compared. [The design](../stalled-rounds.md) has the options and costs.

**Tests.** `membership.TestFailedLinksAmongSlowDisksKeepAnEpoch`, which expected the failure before, and `TestEveryCliqueOfSevenSavingMembersLeadsToAnEpoch`.
