# An undecided put stalls the removal of two sites that were lost during a move

**Found by** a model tester. Two sites were lost during a `rebalance`, while clients put. Each `rebalance --lost-group` then failed with `awaiting_decision`, and 20% of the keys refused writes.

**Cause.** A key range has one move at a time, so its earlier move kept it from replacing a lost group. The run rebuilt the stripes of the other key ranges before it ended that move. The rebuild waited for the ballot of the put, which two groups cannot run.

**Fix.** The run first ends such moves, and replaces one lost group in each of their key ranges. Every key range then has a write quorum during the rebuild. Letting the rebuild skip them is as short, but they would refuse writes for its whole duration.

**Test.** `integration.TestEachKeyRangeHasAWriteQuorumBeforeTheRebuildOfALostRegion`. The tester's script has the undecided put.
