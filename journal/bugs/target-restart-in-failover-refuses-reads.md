# A restart of a move's target in a failover refuses reads until the region returns (open)

**Found by** the model tester of 803c130d, on real processes: 15 of 56 and 16 of 71 probed secrets were unreadable, and 0 of 56 in the control. [The script](../_scripts/finds/target-restart-in-failover-refuses-reads/run.sh) shows it.

**Symptom.** Under the goal `region`, a region fails during a `rebalance`, and the failover completes. The site of a target then restarts with intact disks. Its moving key ranges with two groups in the region refuse reads and writes. A restart of another site then waits too, which stops all writes.

**Cause,** by reading. An inheritance is volatile. `isInheritedFromPair` accepts only a substitute, which a restarted process is not, although it has just recovered those key ranges from its partner.

**State.** No fix was tried, for lack of time.

**Test,** expected to fail: `integration.TestRestartOfATargetInAFailoverRefusesReads` (the reads only).
