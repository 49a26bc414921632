# One member with a full disk stalls `rebalance`, although a dead one does not

**Class:** availability of an operator's tool, with a refusal (model-labelled). **Promises:** O12; docs/guarantees.md:119, members with full disks "do not block their group", by analogy.

**Trigger:** one member's disk is full, and the operator adds a group and runs `rebalance`.

**Expected:** it ends, as it does in 5 s beside a dead member (`CONTROL=1`).

**Actual:** exit code 1 at 256 of 512 moves, naming the node. A drain of its group stalled in `moving_secrets` without naming any node, and reported 1,819 stripes moved for 300 secrets. It finished 4 s after space was freed (one run of another script; `DRAIN=1` was not run).

**Cause (read, not traced):** the member answers scans from records that it cannot update. `internal/rebalance/secrets.go:171` keeps the range pending whatever the ballot shows, and line 232 counts the move again. In this script it cannot even save the map, yet stays in the epoch; the waiting keys were not identified.

**Repeated:** 2 of 2 at cca2dbe, and 1 of 1 before badc289. The stall table of docs/operations/grow.md omits full disks.
