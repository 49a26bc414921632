# After two refreshes and a return to snapshots, an intact secret never reads

Found by a model tester at 06ac0273.

**Class:** does not heal; a confirmed secret is unreadable. **Promise:** B1, "any 8 surviving shares then return it". It needs three restored groups and `--accept-data-loss`, whose stated risk is only older versions and unrecorded writes.

**Trigger.** Put 20 secrets. Copy the disks of three sites. Refresh twice; nobody puts. Restore those disks, and follow `blocked-recovery.md`: `force-recovery --accept-data-loss`, `rebuild`.

**Expected.** Version 1, the latest acknowledged one, reads from the 12 restored shares.

**Actual.** All 20 reads time out, still 90 s later. `rebuild` and `recover --all` fail. The shares remain: `recover --write-id ORIGINAL` returns the value.

**Cause.** The fourth group's record wins, and names the second refresh, which has 4 shares. A ballot can return only to the refresh's direct source: `register/predecessors.go:318` replaces the earlier source, and `finished_writes.go:104` drops it once the refresh is proven. `OriginalWriteID` remains, but is not tried. The restored groups' own records, which name the complete write, are overwritten.

**Repeats.** 2 of 2. `CONTROL=1` refreshes once, and passes.
One refresh and any later ballot seem to suffice: `REFRESH_COUNT=1 METADATA=1` showed it once.
