# A resumed `import --overwrite` undoes acknowledged puts when an outage ends

**Class:** lost data; a regression of 9ae824e and a0c5cb5. 669c360 skips finished records. **Promises:** O4; migration.md: `--state` keeps finished secrets that differ, "even with `--overwrite`".

**Trigger:** clients write paths that the first run finished. The import is resumed during a pause or partition of over 10 s (two sites and 6 nodes). No disk is lost.

**Expected:** 100 conflicts. **Actual:** 2 to 28 of 100 intact secrets irreversibly revert, in 4 of 5 runs (a race: run it 5 times). `CONTROL=1` and 669c360: 0.

**Cause:** `internal/migrate/write.go:57` takes two reads that timed out without 8 shares for a loss, and `:81` exempts that case from `isResumed`. The `PutIf` is still waiting when the nodes return, and applies. `--retry-timeout` plays no part.

**Same cause, without `--state`:** 40 of 120 equal secrets got new versions in four outages. Each run reported "45 overwritten", also for paths that stayed at version 1: `w.action` (`:86`) survives a refused put.

**Possible fix:** replace no resumed record; report a loss only if enough holders answer that they lack the share; reset `w.action` after `ErrUnavailable`.
