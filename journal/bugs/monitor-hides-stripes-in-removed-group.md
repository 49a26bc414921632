# The monitor showed "Repairing" without an alert for stripes in a removed group

**Found by** a model, as a tester on a running cluster.

**Cause.** The group state and the metrics ignored these stripes, and a forked or unverified map.

**Fix.** Each is a critical group state, with a metric and the alert `MapChangeNeeded`.

**Cost.** The alert also fires while a long `rebalance` restores the stripes.

**Test.** `monitor.TestIncompleteMapChangeRequiresAction`.

A fork beside another problem was [fixed later](status-page-misleads.md).
