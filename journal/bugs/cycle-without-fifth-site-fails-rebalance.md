# A cycle without a fifth site leaves a lost stripe unrebuilt

**Found by** a model, by reading [the fix for a lost group of a cycle](lost-group-in-cycle-stalls-rebalance.md), and confirmed with a unit test of the run. It was not run on a cluster.

**Symptom.** A removed group holds a stripe of a secret whose stripes await each other's sites, and only 4 sites remain, or the region limit excludes the others. No move breaks the cycle before the rebuild. After the last batch, `rebalance` fails with "add a site"; it does not stall. By reading, the other secrets are rebuilt, and this one keeps 12 shares until a put or a run with a further site. A cycle without a lost stripe fails in the same way, with all its shares.

**Cause.** A rebuild restores a stripe only in its primary group, whose site holds another stripe of the write. That one can leave only for the site of the lost stripe, and no site may see two.

**Fix.** Every cycle now moves by [a refresh that computes each item at its new holder](../refresh-relocation.md), which also computes a lost stripe. The detour through a fifth site is deleted, with its changes of the map.

**Tests.** `refresh.TestRefreshMovesAWriteThatHasLostTwoStripes`, `register.TestLostStripeReachesItsTargetUnderEveryAssignment` and `integration.TestRebalanceRebuildsALostGroupOfACycle`.
