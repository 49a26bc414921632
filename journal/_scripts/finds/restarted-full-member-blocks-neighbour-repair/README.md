# A restarted member with a full disk blocks a neighbour's repair

**Class:** availability; fixed by 25ccca2. **Promises:** R1, R2.

**Trigger:** a member with a full disk gets SIGTERM, misses more records than its preallocated space holds, and restarts. It never catches up. A neighbour is then replaced.

**Expected:** the replacement regains every item.

**Actual (1 run each):** 8566fc3 restores 1,271 of 1,313 in 151 s. 25ccca2 restores all 1,385, but only after 123 s, because the first scan waits for `fullGroupReadinessTimeout` (`internal/repair/readiness.go:17`). The control was not run.

**Cause:** `deferFourHelperOrders` in `internal/repair/plan.go` postponed orders without a bound.
