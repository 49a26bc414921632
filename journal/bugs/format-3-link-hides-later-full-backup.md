# A link of format 3 hid a later full backup

**Found by** a model tester of the rewritten restore: a chain of the earlier release, the upgrade, a put, a full backup, a wipe, and an increment of the old chain. The restore of all returned the value from before the put, with exit code 0.

**Cause.** A file of another chain took precedence over a link only if both had format 4, because one host's clock dates format 3.

**Fix.** Only the later file needs format 4. The upgrade between the two confirms their order. [Two files of format 3](restore-misorders-chains.md) have no such evidence.

**Test.** `migrate.TestLinkOfFormat3HidesNoLaterBackupOfFormat4`.
