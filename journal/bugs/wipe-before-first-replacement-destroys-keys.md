# A wipe before the first replacement let `prune` destroy needed keys

**Found by** a model tester at a842398b, on real processes.

**Symptom.** In each of 4 sites, 4 machines died with intact disks and 6 were wiped. After the replacement of the dead, `keys node prune` destroyed all 16 keys, and `recover` returned none of the 69 secrets that it had returned before. Since 3ea0a484 that also held after two replacements.

**Cause.** Nothing surveyed the disks before the first replacement. New disks that preceded it were taken for the group's first.

**Fix.** Every disk counts as the loss of a predecessor, unless `bootstrap` or `dev up` has recorded it in a new cluster (`keyadmin.RecordFirstDisks`). A second `bootstrap` records nothing. This replaces the flag for possible first disks, and the rule of 3ea0a484.

|Evidence of a group's creation|Assessment|
|-|-|
|Disks that precede the renaming of the key's file|Wrong: a wipe usually precedes the replacement|
|The oldest known disks|Wrong if all are wiped or replaced|
|The modification time of the key's file|`init` can precede the start by days, and copies lose it|
|**A survey at the creation**|Built. Its absence only keeps more keys|

**Cost.** Without that record, as in an upgraded cluster, keys need `--accept-data-loss` if they were retired on the group's first day, or if their member was replaced twice before the first survey. `bootstrap` waits up to 30 s for the survey.

**A late replacement.** A group without an epoch dates a death by its replacement. The same tester replaced the dead 2 days after the wipe, and `prune` again destroyed all 16 keys. A key's protection now starts at the last survey in which its machine served. That also keeps the key of a machine that died after a mass loss, if no survey lies between them. By reading, the bug remains for a machine that no survey has seen, as in an upgraded cluster before its first replacement.

**Test.** `keyadmin.TestDestroyRetiredKeys`: the cases with unrecorded disks, a wipe just before the first retirement, a second bootstrap, and a late replacement.
