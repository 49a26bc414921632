# A restart of the target's site in a failover refuses reads and writes until the region returns

**Class:** availability. **Promises:** F2, F6, O8.

**Trigger.** Goal `region`. East fails while a batch is open, after the inheritance. The failover completes, and all requests succeed. The site of the target restarts with intact disks.

**Expected.** It recovers from its partners, and all requests succeed again.

**Actual.** All its nodes catch up, but moving key ranges with two groups in east refuse reads and writes until east returns. A restart of another site then also waits, which stops all writes.

**Cause.** The inheritance is volatile. `isInheritedFromPair` (`internal/redundancy/catchup/inherit.go`) accepts only a substitute, which a restarted process is not, although it has just recovered those key ranges from its partner.

**Documents.** The journal of 803c130d names it under "What remains". failover.md names only refused writes, for a restart before the inheritance, and known-issues.md has no row.

**Repeats.** At bc258f0f the script showed it once (15 of 56 moving secrets unreadable), and the control passed once. Two runs of `_harness/moves.py` agree (`b1.log` by `status`, `b3.log` with 16 of 71).
