# With a site down, 3 slow members of another group delay or stop writes (open)

**Found by** a model, in the simulation.

**Symptom.** Each write of their common paths waits for one of those members in each round: 1.8 s for a delay of 0.6 s (in simulation). If they stall, the write times out. Three dead members in each of two groups also stop writes.

**Cause.** A write quorum needs 8 members in each of 3 groups, so without the fourth group it needs one of the 3.

**State.** Not fixed. [The known issues](../../docs/known-issues.md) name its test, or say why it has none.
