# The audit refuses the latest map while a group is unpublished

**Class:** misleading refusal in plain use; minor. **Promise:** S15.

**Trigger:** `dev add-group`, then `audit` before `rebalance`. It needs the new nodes' logs below `--dir`, as in a local cluster. The collector stays proved.

**Expected:** PROVED.

**Actual:** exit code 1: "its group is not in the cluster map, which has 5 groups; pass the latest map". It is the latest map. `rebalance` ends the refusal.

**Cause:** internal/cli/audit.go:49 loads only the published groups, and `checkGroupIsKnown` (internal/audit/mapchanges.go:16) treats the others as evidence of an outdated map. Naming `rebalance` in the message would make it a clear refusal; the script would then need to accept that.

**Repeats:** 2 of 2 at 9ca38a5; the control passes. The released program is worse: it reports `log_integrity` as violated.

**Elsewhere (not run):** `audit extract`.
