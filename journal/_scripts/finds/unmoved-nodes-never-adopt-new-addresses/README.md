# Unmoved nodes never adopt the new addresses

**Class** (model-labelled): does not heal; O14, and replace-node.md: "Running processes adopt it within seconds".

**Trigger.** 6 members of every group stop, and get new addresses by `set-address --without-nodes`, `init` and their new bundles. The other 4 keep running. The control moves 5.

**Expected.** Puts succeed once all 40 nodes run.

**Actual.** `status` reaches 40 nodes, but every group has an epoch of only members 4 to 9, and puts exit with 4. After `node replace --inventory` of those 6, `force-recovery --accept-data-loss` failed with "no reachable group has an active epoch" (one run).

**Cause,** by reading. `admitDocument` in `internal/mapsync` needs 5 members of one group. `confirmSigner` polls only the earlier addresses, where 4 answer. `confirmMap` (`confirmation.go:56`) skips the new addresses, because the unmoved nodes lack the map and so contradict it for each other.

**Workaround,** which no runbook names: install the new bundles on the unmoved nodes and restart them. A put succeeded 15 s later.

**Repeats.** Puts failed once each on de08411 and 3ca00ba, and a third run had the same epochs. The control formed epochs of 10 members, in an earlier version of the script without the put.
