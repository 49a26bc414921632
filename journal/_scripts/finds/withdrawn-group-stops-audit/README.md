# The documented withdrawal of a group stops the audit's proof

Class: HANG. Promises: B3, S19. 669c360 fails the script too, but since 8c026b6 `init` requires this procedure.

**Trigger.** Append a group and run `init`, but start none of its nodes. Withdraw it as `docs/operations/grow.md` says: `rebalance --lost-group N`, edit the inventory, `init`.

**Expected.** The collector keeps proving: the group was never in service.

**Actual.** It reports gaps in 7 claims, and no later proved period (observed for 105 s). `audit declare --lost` for all 10 nodes does not help (`DECLARE=1`). In another cluster, `audit` said "node 6/0 and node 6/1 both lack a log near" the present time, two minutes after the withdrawal.

**Cause** (probable). The group enters the map already removed, with no log or epoch. `trackAddedGroups` (`internal/audit/mapchanges.go:34`) expects its logs, and `overlaps.go:76` pairs its members' gaps although `RemovedAt` is set.

**Repeated** 2 of 2 on 4083898, one with `DECLARE=1`. The control (a `rebalance` without the group) passes.

**Elsewhere** (read only). A published group whose nodes never started, and that `--lost-group` removes.
