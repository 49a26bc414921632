# A rollback just after a replacement was not noticed

**Found by** a model tester, in the first version of the [record of lost disks](later-death-destroys-protected-node-keys.md).

**Symptom.** A group returned to snapshots within 10 minutes of a replacement, and its retired key was later destroyed.

**Cause.** The new time of the retirement was within the allowance for the start of a successor.

**Fix.** Once a survey has dated a retirement, a rise of 2 s counts as a rollback.

**Test.** `keyadmin.TestDestroyRetiredKeys` ("rollback a minute after a surveyed replacement").
