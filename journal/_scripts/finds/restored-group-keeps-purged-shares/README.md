# A group restored from before a move keeps the shares of purged secrets

**Class:** security, does not heal (model-labelled). **Promises:** D4, D9, R16; docs/guarantees.md: "after a destroy, its items are erased", also with old disks.

**Trigger:** snapshot a group, add a group, `rebalance`, restore the snapshot (within the rollback bound), `rebuild`, and purge every secret.

**Expected:** no item remains, as with `CONTROL=1` (no restore) after 6 s.

**Actual:** the restored group keeps 7 items (4 shares) of each secret whose stripe had left it: about 400 items after 120 s. `status` is healthy. Reads are right.

**Cause:** recovery and synchronization cover only the group's present key ranges (`listPartners`, `internal/catchup/partners.go`). Its old record names it as primary holder, so `ClassifyItem` (`internal/register/state.go`) returns `ItemCurrent`. Only handoffs and departures ask for a ballot (`internal/repair/handoff.go`, `departures.go`), and commits go only to groups that the register names.

**Repeated:** 3 runs at e9d7b60, 5 of 5 groups. Another `rebalance` seems to erase them (`REBALANCE_AGAIN=1`), but nothing asks for it.

**Elsewhere (not run):** overwritten and refreshed shares stay too. Two such groups of one range keep 8 shares. A later loss of those stale stripes may make `status` unhealthy.
