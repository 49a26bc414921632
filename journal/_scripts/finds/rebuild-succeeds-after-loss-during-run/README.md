# `rebuild` reports "all stripes are whole" after a loss during its run

Class: false success. Promise: O10 ("exits 0 only when every stripe has 7 items").

**Trigger.** Replace site 3 and start `rebuild`. During its first pass, replace 5 nodes of group 4.

**Expected.** It rebuilds all stripes of group 4, or exits with 1.

**Actual.** It restores group 4 only in the key ranges shared with site 3, prints "all 1604 stripes are whole", and exits 0. `status` stays unhealthy, and a second run rebuilds 35 stripes.

**Cause.** `startPass` (rebuild/pass.go:56) never rescans a range that one pass found whole, even after later passes saw new losses in its group. Only a map change clears `r.ranges`. At the design size, the verdict can be hours old.

**Repeated.** 2 of 2: 9defd8c with 4 nodes, 332d64c with 5. Control (the same loss before the start): passes.

**Elsewhere (read only).** `rebalance --lost-*` uses this verdict. `repeatPasses` (rebalance/secrets.go) also drops finished ranges.
