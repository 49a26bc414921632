# A restore of several chains preferred older data (partly open)

**Found by** the model that rewrote the restore and by its model tester, by reading. The restore exited with 0 in each case.

- A full backup of format 3 from a slow clock lost against an earlier chain.
- An increment followed a wipe, and its predecessor of format 3 hid a later backup of format 3 in another chain.
- The exporting host and one of only two answering sites shared a wrong clock.

**Cause.** Only [clocks](../restore-order.md) ordered two chains.

**Fix.** The records are a second witness. If a chain that is dated earlier has a higher version of a path, a deletion of its version, or a later creation time in what may be another history, the path is named and not restored. The exit code is 4, and naming one chain restores it. Choosing the other record instead would be wrong after a wipe.

**Cost.** Older chains are decoded once more. A path that was undeleted or lost in a wipe between two chains of format 3 is named too. Format 4 [compares revisions](restore-omits-undeleted-secret.md).

**Limit.** Behind a wrong clock, the records do not show a deletion after a wipe, and those of format 3 no undelete and no change of the settings alone. If the cluster's own clocks are wrong, nothing orders the states before and after a wipe: the files equal those of the opposite history with right clocks. Only a refusal of every path that differs would cover both, and it would stop each restore from several chains after a wipe.

**Tests.** `migrate.TestChainsOfFormat3HideNoNewerData`, `migrate.TestSharedWrongClockHidesNoNewerData`. `migrate.TestSharedWrongClockHidesADeletionAfterAWipe` is expected to fail.
