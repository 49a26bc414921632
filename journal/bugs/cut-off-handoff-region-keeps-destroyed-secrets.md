# Destroyed secrets stayed on a handoff group that was briefly cut off

**Found by** a model tester. One region was down, and another was cut off for 17 s during the destroys. 70 s later `recover` read 120 of 120 destroyed secrets from its running nodes.

**Cause.** A handoff group learned a commit from one notice, or from the ballot of a return. While the primary group was down, nothing told it. Evictions, expiries and refreshes used the same notice, under either survival goal.

**Fix and cost.** [Each holder compares what it holds with the voters](../missed-commits.md).

**Tests.** `sim.TestHandoffGroupErasesAnEndedWriteWithoutANotice`, `sim.TestLostNotices`, two mutations, and `model/erasure.pml`.
