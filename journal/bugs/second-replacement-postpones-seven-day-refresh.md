# A second replacement postponed the 7-day refresh

**Found by** a model tester, at 9494dd22.

**Symptom.** A member was replaced on days 0 and 6. On day 12, 168 of 300 secrets still had an item on the first disk.

**Cause.** The age of a retirement was that of the member's latest one, but a write is exposed by the first after its deal.

**Fix.** Each observer keeps up to 16 retirements of each member, in a record of its own, and reports the latest that is over 7 days old (`ExpiredAt`). A write from before that time is due. Two observers suffice for it, because replaced ones lack the history and a high value only hastens a refresh. The existing record is unchanged.

**Test.** `retirement.TestObserver` ("a second replacement leaves the age of the first"), `TestTwoObserversDateAnExpiredRetirement`, and two cases of the exposure test.

## The key stayed although no write needed it

The script still failed after that fix, 3 of 3 times, at its last step.

**Symptom.** `keys node prune` kept the first key, because "5 or more members of group 0 may have lost their disks within a day". One member had been replaced, twice.

**Cause.** No command had surveyed the first replacement, so it spanned all times since 0. The fix for a wipe before the first survey counts first disks that are younger than the retirement, and so counted the creation of the group.

**First fix, undone.** 3ea0a484 let that span start after the group's oldest disks, if they preceded the renaming of the key's file. A model tester showed that [this destroyed needed keys](wipe-before-first-replacement-destroys-keys.md).

**Fix.** `bootstrap` and `dev up` survey the first disks, so the span starts at that survey.

**Test.** `keyadmin.TestDestroyRetiredKeys`, "first disks, and two replacements before the first survey".
