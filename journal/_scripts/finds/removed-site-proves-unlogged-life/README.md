# Removing a lost site proves a time at which two sites ran without logs

**Class:** false verdict. **Promises:** S15, S17, B3.

**Trigger:** all sites are killed and declared `--stopped`. With the collector down, sites 3 and 4 run, lose their disks and are declared `--lost`. Site 3 is replaced, and `rebalance --lost-site site-4` removes the other.

**Expected:** the gap stays, because no log has arrived.

**Actual:** `audit --until` a time in that run exits with 1 before the removal, and with 0 after it: all 9 claims `proved`, no gap. The collector agrees.

**Cause:** `listUnloggedPeriods` (`internal/audit/unlinkedstops.go:29`) omits the whole period of a removed group instead of ending it at the removal. The finding is revocable, so it disappears. bbbd10b is incomplete.

**Repeated:** 2 of 2 at b2d49e9. `CONTROL=1` was not run; the audit before the removal has the gap.

**Elsewhere (by reading):** `listSiteEnds` (`proofend.go:40`).

**Test:** `TestRemovedSiteProvesAnUnloggedLife` hides a leak between the sites. `test.patch` is shared by three finds; apply it once.
