# `rebalance --lost-site` discards a stripe of a whole secret

**Class:** lost data (needs a second lost region, or two more sites). **Promises:** B9, O8.

**Trigger:** goal `region`, 3 regions of 3 sites. East is lost, clients write 1,000 secrets during the failover, and `rebalance --lost-site` is interrupted before its last rebuild.

**Expected:** each of those secrets keeps 8 shares in each remaining region, as before the run.

**Actual:** `recover` finds 4 shares in one region for 177 (at 0ccd19a4) or 154 (with that commit undone, which leaves the released rule). `CONTROL=1` omits the run: 0.

With `RESUME=1`, one further site's outage cost no read, and the repeated run exited with 0.

**Cause:** `OmitBlockingStripe` (`internal/core/register/move.go`) refreshes without a handed-off stripe whose site, and at 0ccd19a4 also whose region, another stripe needs.

**Elsewhere:** any move to the holder of a lost group's stripe.

**Repeats:** once on each build, and the control once.
