# A rollback revived a secret that was deleted at its target time

**Found by** a model tester, on real processes, without a fault.

**Symptom.** A secret is deleted, the target time passes, and the secret is undeleted, and then deleted again or overwritten. `rollback` reported `restored`: it made the withdrawn value readable.

**Cause.** Only the present `DeletedAt` showed a deletion. An undelete cleared it, and a second delete replaced it.

**Fix.** A version records the first and last deletion that an undelete has ended, and that undelete (record format 9). A target time in the last interval counts as deleted. One between the first and the last deletion fails with that interval, because a record has no room for every one.

**Cost.** About 25 bytes in the record of an undeleted version.

**Limit.** Earlier releases recorded no undelete.

**Test.** `integration.TestRollbackRevivesNoSecretThatWasDeletedAtItsTarget`.
