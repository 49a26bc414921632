# A patch without `cas` applied after `cas_required`

**Found by** a model tester, in 47 to 49 of 150 trials.

**Cause.** The patch tested the setting in its read, and its write required only the version, which a change of the settings keeps.

**Fix.** The write requires the revision of the read. After a mismatch the patch reads again, and only that read compares `cas` with the version. The mount's `cas_required` is no part of a path: like a put, a patch applies the value that it read at its start.

`POST undelete` needed no change. It is one command without a read, and answers 204 for an erased version as Vault does, which `TestExistingClients` requires.

**Test.** `gateway.TestPatchFollowsAConcurrentChangeThatKeepsTheVersion`.

**Cost.** None.
