# A restarted handoff region kept destroyed secrets

**Found by** a model that tested the [check for missed commits](../missed-commits.md), on real processes.

**Symptom.** Region a is down, and region c holds its stripes. Region c is stopped during the destroys, and started again. 70 s later `recover` read 58 of 58 destroyed secrets from the disks of its running nodes, although they reached region b.

**Cause.** `checkHoldings` waited for the catch-up. Two sites that restart while others are down cannot catch up until those return. The simulation skips its check of erasures in that state, so no seed showed it.

**Fix.** The check also runs before the catch-up has ended. It merges only witnessed commits, which such a node already takes from notices, and it casts no vote. The same script then recovers none.

**Cost.** A catch-up that lasts over 10 s can overlap with queries for the buckets that still differ.

**Test.** `sim.TestHandoffGroupErasesBeforeItHasCaughtUp`. [An interrupted erasure](interrupted-erasure-waits-for-the-catch-up.md) was fixed later.
