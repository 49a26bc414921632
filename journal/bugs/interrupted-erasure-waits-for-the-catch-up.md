# An interrupted erasure waits for the catch-up

**Open.** A model found it by reading, and the simulation shows it. It was not run on real processes.

**Symptom.** A node stops in the 2 s between a commit and its erasure, or with an undecided item. After its start it keeps that item until it has caught up, which can last as long as an outage. By reading, a node in that state also learns no missed commit of a key range that its group keeps or has left, except by a new attempt to recover the group.

**Cause.** The queue of erasures is in memory. `ScanItems` refills it, and runs after the catch-up.

**Why it stays.** No fix was built. That scan deletes each piece that it cannot decrypt, so it cannot simply run earlier. A second scan of the headers would erase by the records of a disk that may be damaged, in the state in which an operator may need `recover`.

**Test,** expected to fail: `sim.TestInterruptedErasureWaitsForTheCatchUp`. It also shows that the catch-up ends the delay.
