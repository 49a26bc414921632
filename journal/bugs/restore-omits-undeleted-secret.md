# A restore omitted a secret that was undeleted between two chains

**Found by** a model tester, on the real programs, in the [check of the chains' order](restore-misorders-chains.md).

**Symptom.** With weekly chains and right clocks, a secret was deleted in one week and undeleted in the next. The restore omitted it, blamed a clock, and exited with 4. By reading, the same held for each rewritten path of an upgraded cluster after a wipe and a restore.

**Cause.** The check ordered two records by their versions and deletions, which an undelete reverses. It also compared the versions of an incarnation 0 with those of another.

**Fix.** A record of format 4 has the number of its revision, which each change advances. It orders two records of one incarnation, and creation times order those of two.

**Cost.** About 13 bytes a record. Format 3 keeps the old rule.

**Tests.** `migrate.TestUndeleteBetweenTwoChainsIsRestored`, `migrate.TestSharedWrongClockHidesNoUndelete`, `migrate.TestCopyAfterAWipeFollowsAPathOfAnEarlierRelease`.
