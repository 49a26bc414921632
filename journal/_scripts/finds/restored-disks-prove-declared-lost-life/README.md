# Restored disks prove a life whose logs were declared lost

**Class:** false verdict. **Promises:** S15, B3.

**Trigger:** all sites are killed and declared `--stopped`, and the disks of site 4 are copied. With the collector down, sites 3 and 4 run, lose their disks and are declared `--lost`. Site 3 is replaced, and site 4 starts from the copy.

**Expected:** a gap, because 20 statements declare losses in two sites.

**Actual:** `audit` exits with 0: all 9 claims `proved`, no gap. The collector agrees.

**Cause:** a restored node links its chain to the stopped one. `listUnloggedPeriods` (`internal/audit/unlinkedstops.go:31`) and `checkChainEnd` (`gaps.go:370`) take that link to exclude a life in between, although a loss statement lies there. `addUnlocatedLosses` runs only without a state. bbbd10b is incomplete.

**Repeated:** 2 of 2 at b2d49e9; the control passes.

**Elsewhere (by reading):** both sites restored; seals instead of stop statements. Without a loss statement, no log can show the life.

**Test:** `TestRestoredDisksProveADeclaredLostLife` hides a leak between the sites. `test.patch` is shared by three finds; apply it once.
