# A drain reports "empty" while an absent member keeps its shares

**Class** (model-labelled): false success; does not heal. **Promises:** O12 ("removes only empty drained groups"), D9; docs/map-changes.md, "only when its nodes have no item"; docs/threat-model.md, a node that is down erases "after it returns".

**Trigger.** One member of a group is killed or paused during `rebalance --drain-group` or `--drain-site`, and returns after the removal.

**Expected.** The command waits, or its report names the member whose disk it could not empty; or the member erases its items on returning.

**Actual.** Exit code 0, "groups [4] are empty and removed". The member keeps every item (18 shares of 60 secrets; 190 of 590), also after it has installed the map and the secrets are destroyed. Moves copy slot to slot, so those shares combine with the live ones. `status` no longer lists the node. Up to 3 members can be affected; no secret is revealed or lost.

**Cause.** `internal/rebalance/run.go:300` sums `ItemCount` over any 7 answering members. `internal/node/authorization.go:59` then refuses the member's catch-up, so it never learns that its stripes have left.

**Repeats:** 3 of 3. The control leaves 0 shares.
