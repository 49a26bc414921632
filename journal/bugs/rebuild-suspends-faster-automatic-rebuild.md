# `rebuild` suspended the faster automatic rebuild

**Found by** [a run with full nodes](../where-the-time-goes.md#the-run-at-a-fifth-of-the-size).

**Symptom.** Gateways rebuilt about 1,800 stripes a second. `status` advised `rebuild`, and with that the rate fell to 610 and 220 in two periods of 90 s.

**Cause.** Nodes report no loss to the gateways while an operator's command runs, so that no order is repeated. But the command finds losses only by a scan of all keys, which it estimated at 11 minutes even without yielding to clients.

**Fix.** The command has that precedence only on nodes with at most 50,000 items, whose scan takes seconds. On the same cluster, both together then rebuilt 1,100 a second, beside refreshes that had begun meanwhile.

**Cost.** On fuller nodes, both may order one stripe. The tests of concurrent workers cover that.

**Test.** `rebuild.TestWorkerContinuesBesideTheLongScanOfACommand`.
