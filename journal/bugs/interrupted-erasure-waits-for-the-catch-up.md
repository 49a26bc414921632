# An interrupted erasure waited for the catch-up

**Found by** a model, by reading, and shown in the simulation. It was not run on real processes.

**Symptom.** A node stops in the 2 s between a commit and its erasure, or with an undecided item. After its start it kept that item until it had caught up, which can last as long as an outage. A member of a primary group that was down during a destroy kept its item too.

**Cause.** The queue of erasures is in memory. `ScanItems` refills it, and runs after the catch-up. So did the comparisons with the other primary groups.

**Fix.** A node that has not started that scan after 30 s runs `ResumeErasures`. It classifies the items in the same way, but keeps those that it cannot decode, and does nothing on a disk with known damage. So it erases only what the earlier life would have erased, and leaves `recover` what it needs. While its group has no epoch of 7 members, or lacks the evidence to recover, such a node also pulls the commits of another primary group every 10 s, as it would after its catch-up.

**Rejected.** Running `ScanItems` earlier would delete each piece that a wrong node key cannot decrypt. Scanning at every start would double the reads of an ordinary one.

**Cost.** One more background scan during a long catch-up. A blocked node fetches its missed commits from another site, not from its own group.

**Limit.** A node with known damage waits for its catch-up, on purpose. So does the missed commit of a key range that the group has left meanwhile (by reading), and no node learns a commit while the other primary groups are down.

**Tests.** `sim.TestInterruptedErasureResumesBeforeTheCatchUp`, which was the expected-to-fail test, `sim.TestPrimaryGroupErasesAMissedDestroyBeforeItHasCaughtUp` and `replica.TestResumedErasuresNeedACompleteDiskAndKeepUndecodableItems`.
