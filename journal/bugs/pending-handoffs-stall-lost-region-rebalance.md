# Pending handoffs stall the rebuild of a lost region

**Found by** a model tester. Central was lost before the handoffs of east's failover had returned, and `rebalance` stalled on a refresh.

**Cause.** One lost stripe had moved, and had no items until the rebuild. The other needed a refresh, and so those items, but the rebuild followed all moves.

**Fix.** A secret with a lost stripe whose refresh fails is deferred. The run then rebuilds the stripes that have moved, moves those secrets, and rebuilds again. Holding back the first stripe in `PlanMove` was rejected, because it adds a wait that a cycle can make endless.

**Test.** `integration.TestLostRegionWithPendingHandoffsIsRebuilt`.

**Cost.** One more scan of all keys, if any refresh has failed.
