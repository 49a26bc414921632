# A wipe before the first replacement lets `prune` destroy needed keys

Found by a model tester at a842398b. **Class:** lost data. **Promises:** S18, O12. `retired-holders.md` admits a wipe of *all* disks; the known issues list nothing.

**Trigger.** No node was replaced yet. In each of 4 sites, 4 machines die with intact disks and 6 lose theirs. The operator replaces the dead ones, and runs `keys node prune`.

**Expected.** The keys stay without `--accept-data-loss`.

**Actual.** All 16 are destroyed. `recover` returned 69 of 300 secrets before, and none afterwards.

|Variant|Result|
|-|-|
|`CONTROL=1`: one earlier replacement and `node wait`|Kept|
|`TWICE=1`: two replacements|Destroyed. **A regression of 3ea0a484:** 06ac0273 keeps them|
|`RACK=1`: 5 disks of one group are wiped, then a sixth member is replaced|Destroyed, against the documented rule; no secret is lost|

**Cause.** `keyadmin/retired.go:59` surveys nothing while `keys/retired` is empty, so even a regular `prune` records no first disk. `hasMassRetirementSince` (`disk_losses.go`) ignores each `MayBeFirstDisk` that precedes the replacement.

**Proposed fix.** Survey in `bootstrap`, `dev up` and every `prune`. Also count a disk as a loss if it is much younger than the group's oldest disk, or than the first key file's modification time.

**Repeats.** One run of each variant.
