# One later death ended the protection of retired node keys

**Found by** a model tester, at 9494dd22. The unnoticed rollback was a documented limit.

**Symptom.** Five members were replaced together, and one of them again two days later. `node wait` then destroyed all five keys, which `recover` may need. It also destroyed the keys of a group that had returned to snapshots.

**Cause.** The rule read the latest retirement of each member, which each replacement overwrites, and looked only at the day of the key.

**Fix.** The cluster directory keeps each loss of a disk that a survey has seen (`keyadmin/disk_losses.go`). A loss that no survey has dated spans all its possible times. A key stays if 5 members can have lost their disks within a day, at its retirement or later; wipes count too.

A retired disk holds a write that its group has forgotten only if the group has returned to snapshots from before the retirement. The members then notice the successor again, long after the creation of its disk, and that is recorded as a rollback. It stays unnoticed if the successor is wiped in the same event.

A second model tester broke the first version twice. A wipe of all disks before the first survey looked like the cluster's birth; such disks now count if they are younger than the renaming of the key's file. A rollback within 10 minutes of the replacement was within the allowance; after one survey, a rise of 2 s now suffices.

|Option|Result|
|-|-|
|A history on the nodes|Rejected. At 30 deaths a day, half of a group's observers are replaced within two weeks|
|The time of the key file|Rejected. `node sync` retires the keys of joins at any later time, joined machines have no key there, and copies lose the time|
|No file, and unknown times for all earlier losses|Safe, but by calculation about 35% of the keys would need consent at the design's death rate. This is the behaviour until the first survey|
|Any restart of a whole group counts as a rollback|Rejected. Each upgrade or power loss would protect a week's keys|

**Test.** `keyadmin.TestDestroyRetiredKeys`: the cases with later replacements, wipes and rollbacks, and those in which the key must still be destroyed.
