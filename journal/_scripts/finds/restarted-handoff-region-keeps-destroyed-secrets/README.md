# A restarted handoff region keeps destroyed secrets

**Class:** security (missed erasure; V6, V10).
**Trigger:** goal `region`, region a down. Handoff region c is killed during the destroys, and restarted.
**Expected:** it erases them once it reaches region b.
**Actual:** 70 s later `recover` reads 58 of 58 (53 of 53) destroyed secrets from its running nodes.
**Cause:** `checkHoldings` (internal/redundancy/repair/holdings.go) waited for a catch-up that waits for region a.
**Repeats:** 2 of 2 at fbab2d66; 0 with the fix. `CONTROL=1` was not run; it equals the control of `cut-off-handoff-region-keeps-destroyed-secrets`.
**Elsewhere:** `ScanItems` and `checkFormerRanges` also wait for the catch-up.
