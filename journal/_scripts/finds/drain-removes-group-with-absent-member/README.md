# A drained group is removed while a cut-off member has shares

**Class:** erasure (model-labelled). **Promise:** `rebalance` removes only empty drained groups.

**Trigger:** one member is cut off during `rebalance --drain-group`, and reconnected afterwards.

**Expected:** the removed group has no share.

**Actual (1 run each):** 35 shares of 100 secrets remain without the fix, and none with it. The control was not run.
