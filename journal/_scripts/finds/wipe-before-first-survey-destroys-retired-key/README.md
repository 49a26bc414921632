# A wipe before the first survey destroys a retired key

Lost data (the last source of `recover`; O12). **Trigger:** release 9494dd22 replaces a node. After the upgrade, and before any `node wait` or `keys node prune`, all disks are wiped. On day 10, `node wait` follows another replacement. **Expected:** the key stays: "5 or more of its members lost their disks within one day, at the time of the replacement or later". **Actual:** it is destroyed. **Cause:** `addState` (internal/admin/keyadmin/disk_losses.go) sees a wipe only if `disk.CreatedAt != 0`, so a missing `disk-losses.json` narrows the protection, against the stated invariant. A lost file or a skipped `node wait` should do the same. **Proposed fix:** on a member's first survey, record a loss from 0 to `DiskCreatedAt`, or at `DiskCreatedAt` if that is later than the key's file. **Repeats:** 2 of 2 at 5c76c857; the control, with one `node wait` before the wipe, passes.
