# A withdrawn group leaves a gap that does not end

**Class:** false gap, without a fault. **Promises:** S17, S19.

**Trigger:** add a group, stop it, and withdraw it with `rebalance --lost-group`, as docs/operations/grow.md says.

**Expected:** proved, at least with `--since`: the group never had a key range.

**Actual:** the collector reports a gap in 7 claims. `affected_until` is always the present, so no `--since` passes. `log ship --node-config` for the ten nodes ends it (`SHIP=1`), but grow.md omits that, and nodes that never started have no log.

**Cause:** collectors refuse the logs of an unpublished group. The withdrawal publishes it as removed. internal/audit/gaps.go:253 gives each member a gap from time 0. The out-of-service case of `awaitLog` (coverage.go:149) ignores `AddedAt`, and `findExclusion` (epochs.go:198) returns before it applies `RemovedAt` if `from == 0`.

**Repeats:** 2 of 2 at 9ca38a5; the control passes. The released program has it too (1 of 1).

**Elsewhere (not run):** a published group that is lost before its first upload. Each later silent client overlaps these gaps, which would make `secrecy` a gap too (`concludeGap`).
