# Repair makes the items of a refused put permanent, and `rebalance` never finishes

**Class:** does not heal. **Promises:** C16, D9. **Regression** of 41631ba; 669c360 passes (`SOURCE_DIRECTORY` must match the binary).

**Trigger:** without a worker, puts on new paths are refused during a site's pause. The nodes are later replaced, one per group at a time, each after `status --wait-healthy`. Then gateways start.

**Expected:** the abandoned items are fenced and erased; `rebalance` succeeds.

**Actual:** all 140 items of 5 refused puts remain. `status` is healthy. `rebalance` exits 1 in `deciding_earlier_writes`, "waiting until group 3 learns whether an earlier write commits".

**Cause:** `internal/repair/pending.go:91` rebuilds items on nodes without a record of the key (`AddRebuiltItem`, `internal/replica/items.go:205`). This breaks the invariant at `replica/votes.go:96`: without a path, no node requests a fence (`sweep.go:138`) or learns a commit (`repair/learning.go:75`). Catch-up copies no record without a ballot. `CountEarlierItems` (`sweep.go:73`) counts the items forever.

**Repeated:** 2 of 2. The control passes.

**Elsewhere:** with gateways running, refused overwrites and all replacements within 31 s, 35 surplus items remained (one run; cause not confirmed).
