# Ordinary restarts turn a gap in `secrecy` into `reconstructed`

**Class:** false claim status; the overall verdict stays NOT PROVED. **Promises:** S17, B3.

**Trigger:** site 3 is declared `--stopped`, and site 4 seals its logs. Both run without shipping, lose their disks and are replaced. Four nodes of site 4 then restart twice.

**Expected:** `secrecy` and `one_stripe_per_site` stay `gap`.

**Actual:** `gap` after the replacement, and `reconstructed` 80 s later.

**Cause:** `checkUnlinkedStops` (`internal/audit/unlinkedstops.go:53`) sets `precedesUnloggedSites` only on the stopped chains, although its revocable finding also depends on the sealed ones. `retireLives` (`retention.go:195`) drops those without saving it. `hasConcurrentRemoteGap` (`overlaps.go`) finds no entry of site 3 in `Gaps`. bbbd10b and ca8d797 are incomplete for this mixed case.

**Repeated:** once at b2d49e9, and in the unit test; the control passes.

**Test:** `TestRestartsEraseTheGapOfAnUnlinkedStop` hides a leak between the sites. `test.patch` is shared by three finds; apply it once.
