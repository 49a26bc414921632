# After an upgrade, `refresh --max-age 0` skips future-dated imports
**Class:** false success. **Promise:** R17.
**Trigger:** 9494dd22 (`$RELEASED_BINARY`) imports 20 secrets with `--keep-versions`, dated an hour ahead; upgrade; refresh.
**Expected:** new shares. **Actual** (4d7b6474): exit code 0, 20 of 20 keep theirs.
**Cause:** `Value.GetSplitTime` has only the imported time of a format 8 record.
**Repeats:** 2 of 2; the control (present times) passes.
