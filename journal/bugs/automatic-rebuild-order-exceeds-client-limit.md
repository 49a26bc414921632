# The automatic rebuild never progressed in a large cluster

**Found by** a model tester, on real processes.

**Symptom.** Its order holds the certificate of every participant, and nodes refuse over 256 KiB from a gateway. That happened with 200 nodes that had renewed their certificates, and in a unit test with 840 that have not; with 600, an order took 97% of the limit. Stripes beyond local repair stayed lost until an operator ran `rebuild`.

**Cause.** `createBatches` bounded tasks and terms, but not participants, whose certificates take 450 bytes each, 1,300 after a renewal, and up to 3,200 after a join. A worker's sample was random, so one order involved nearly every partner group. Each participant verifies the key of every other, so such an order also costs about 100,000 signature checks for 256 stripes.

**Fix.**

- All members of the group report the keys that follow one random start, so a round covers few key ranges. A range has 40 nodes.
- An order has at most 70 participants.
- An order whose encoding still exceeds the signer's request limit is closed and halved. One task has at most 28 participants, and a certificate at most 8 KiB, so that ends.
- A participant verifies only the keys of the nodes that share a task with it. Without this, the script rebuilt 651 of 770 stripes in its 60 s, with 200 nodes on 8 shared cores; with it, all in about 25 s (one run each).
- The signer omits an ephemeral key that is no valid X25519 key. One helper could otherwise have made every order invalid or oversized.

**Rejected.** Giving gateways the operator's limit of 8 MiB keeps the quadratic cost: by calculation 600 participants and 1.4 MB make 840 MB for one order. Estimating certificate sizes needs state across rounds, and the largest allowed size admits only one task.

**Tests.** `rebuild.TestWorkerRebuildsScatteredKeysOfALargeCluster`, `TestOrderThatExceedsTheRequestLimitIsDivided` (joined and renewed certificates), `TestMembersReportNeighbouringKeys`, `TestInvalidKeyOfOneHelperStopsNoOrder`, and `transport.TestOversizedRequestOfAClientFailsOnlyItsOwnCall`.
