# A late first replacement after an upgrade can cost a needed node key (open)

**Found by** the model that fixed [the same bug for surveyed machines](wipe-before-first-replacement-destroys-keys.md), by reading and in a unit test.

**Symptom.** No survey has seen a machine, as in an upgraded cluster or an added group before the next replacement. It dies while 5 or more others lose their disks, and is replaced over a day later. `keys node prune` destroys its key.

**Cause.** A group without an epoch dates the death by the replacement, so the new disks look like the group's first ones.

**State.** Not fixed. The evidence equals that of an ordinary first replacement. Keeping the key of every unsurveyed machine would be safe, but each upgraded cluster would then need `--accept-data-loss` for its first keys.

**Test,** expected to fail: `keyadmin.TestKeyOfAnUnsurveyedMachineIsDestroyedAfterAnEarlierWipe`.
