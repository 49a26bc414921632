# A site that restarts during another site's outage repairs onto no spare

**Class:** REGRESSION in availability (0306569), stated in docs/repair.md and the changelog. **Promises:** R10 as released; B4 permits the delay.

**Trigger:** site 1 of 5 is down. Site 0 restarts with intact disks, and then one member dies.

**Expected:** as in the released program, its items are repaired within seconds.

**Actual:** 57 to 58 items still await repair after 40 s. Repair finishes once site 1 returns. `status` says only "57 stripes await repair", with 2 spares, and gives no reason.

**Cause:** every restarted member needs all 3 witness groups (`internal/repair/recovery.go:120`). The wait protects secrecy, but `status` does not report it.

**Repeated:** 2 of 2 at 6ba982f. The control and the released program each passed once, as did a run with site 4, which is no witness, down instead.

**Elsewhere (read only):** `refresh` and `rebuild` cannot confirm a repaired spare meanwhile (`GetSpareSlots`).
