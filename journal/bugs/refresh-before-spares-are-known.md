# A refresh right after a put with spares was refused

**Fixed. Found by** the simulation, in [seed 640021](../region-failover.md#further-seeds).

**Cause.** A dealer uses a spare only if 6 other members confirm its slot. They know it from the put's record, which the fourth group gets up to 100 ms after the acknowledgement. The dealer failed without a retry.

**Fix.** If only unconfirmed spares hold the missing slots, the dealer runs an empty ballot, whose commit carries the record, and tries again. That costs one ballot, only where it failed before. Why that seed's put used spares is still unknown.

**Test.** `refresh.TestRefreshRightAfterAPutWithASpareSucceeds`. The seed stopped showing the bug when another change altered the timing of messages, so it is no longer a test.
