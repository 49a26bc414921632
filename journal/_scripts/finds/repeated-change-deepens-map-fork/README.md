# Repeating the omitted change deepens a map fork

**Class** (model-labelled): false success; does not heal by the runbook. **Promises:** O20, O12; docs/operations/map-service.md, "Repeat the omitted change".

**Trigger** (rare). Directory A publishes version 1 to sites 3 to 5, which then fail with the map service. Directory B forms a new service and runs `rebalance --lost-site site-5`: another version 1. Sites 3 and 4 return, and `map show` reports the fork. A repeats its change.

**Expected.** One map, or a refusal.

**Actual.** Exit code 0. Version 2 descends from A's fork and lacks the removal, so sites 0 to 2 refuse it. Sites 3 and 4 stay "catching up". B's `rebalance` fails with "the map service has an unusable cluster map". A's `map show` exits 0 with version 2. Repeating `--lost-site` from A rejoins the sites; no message says so.

**Cause.** `internal/rebalance/session.go:103` ignores the service's document if its version equals the local one, even with another fingerprint. `Publish` then overwrites it without `CheckSuccessor`.

**Repeats:** 2 of 2. The control repeats the change from B.

**Elsewhere** (seen once): a hidden map two versions ahead silently reverts B's acknowledged `set-address`.
