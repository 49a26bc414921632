# A handoff puts 3 stripes into one region

**Class:** lost data. **Promises:** S3, B9; docs/reference/threat-model.md:50: a region's loss cannot destroy a secret.

**Trigger:** regions of 3, 2 and 2 sites. Puts succeed while an eastern site is paused (`FAULT=slow`: only slow). The western region is lost before the stripes return.

**Expected:** 8 shares survive, because a free site within the limit existed.

**Actual (65e2c59):** 39 and 37 of 200 acknowledged secrets keep 4 shares; 5 with `FAULT=slow`; 0 in the control.

**Cause:** `ListHandoffGroups` (`placement/key.go:47`) and `handOffWithin` (`register/dispersal.go:149`) ignore regions. With 3 regions of 4 sites, 8 of the test's 32 handoffs exceed the limit.

**Smallest fix:** in `handOffWithin`, skip a group whose region has attempts of 2 other stripes. Count primary groups too, because stripes return there. If no other group remains, C8 needs a fallback (5 sites in regions of 3 and 2): allow it only for a required handoff, never for a slow group, and document it.

**Elsewhere (by reading):** `checkSite` (`register/move.go`) lets a move enter a region that holds a handed-off stripe.
