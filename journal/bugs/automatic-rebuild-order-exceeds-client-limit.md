# The automatic rebuild never progresses in a large cluster (open)

**Found by** a model tester, on real processes.

**Symptom.** Its order holds the certificate of every participant, and nodes refuse over 256 KiB from a gateway. That happened with 200 nodes that had renewed their certificates, and in a unit test with 840 that have not; with 600, an order took 97% of the limit. Stripes beyond local repair stay lost until an operator runs `rebuild`.

**Cause.** `createBatches` bounds tasks and terms, but not participants, whose certificates take 450 bytes each, or 1,300 after a renewal. Gateways rebuilt none of 800 stripes in 2 of 2 runs. The proposed fix is to split batches by their encoded size.

**Sizes.** With 12 sites in 12 regions and no renewals, the largest order had 255,472 bytes at 600 nodes, and was served. At 840 nodes it had 312,564.

**State.** Not fixed. The sender now refuses such an order and names its size, so the connection and its other calls survive (`transport.TestOversizedRequestOfAClientFailsOnlyItsOwnCall`). The expected-to-fail test is `rebuild.TestOrderOfAWorkerExceedsTheRequestLimitInALargeCluster` (840 nodes, with a mock of the limit).
