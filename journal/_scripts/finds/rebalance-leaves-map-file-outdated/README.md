# `rebalance` leaves `cluster.json` outdated after another directory finished the work

Class: a refusal that repeating does not heal. Promise: O12 ("resumes from any operator's directory"); grow.md ("The command rewrites `cluster.json`").

**Trigger.** No fault. Finish a drain from a second operator's directory. In the cluster directory, run `rebalance`, delete the group from the inventory, and run `init`.

**Expected.** `cluster.json` is current, and `init` succeeds.

**Actual.** `rebalance` exits 0 with version 4, but the file keeps version 0. `init` refuses the correct inventory and suggests `node replace`.

**Cause.** Only `Publish` saves the file. `publishChange` (rebalance/run.go:148) skips it if nothing changes.

**Repeated.** 2 of 2 at a3204f7. Control (drain from the cluster directory): passes.

**Elsewhere (read only).** A `rebalance` or `node replace --inventory` that is killed between its last compare-and-set and `SaveMap` ends likewise. Bundles and `audit --map` then get the old map.
