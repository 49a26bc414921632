# A wipe before the first survey destroyed a retired key

**Found by** a model tester, in the first version of the [record of lost disks](later-death-destroys-protected-node-keys.md).

**Symptom.** After an upgrade, all disks were wiped before any `node wait`. Ten days later `node wait` destroyed a key that `recover` may need.

**Cause.** Without an earlier survey, the new disks looked like the first ones.

**Fix.** Such a disk counts as a loss if it is younger than the renaming of the key's file.

**Test.** `keyadmin.TestDestroyRetiredKeys` ("wiped disks before the first survey").
