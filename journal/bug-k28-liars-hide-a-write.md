# Liars and late members hide an acknowledged write

**Found.** A model reviewer found it by reading the code; see [lying-nodes.md](lying-nodes.md). In the simulation, a read misses the preceding put although no link is cut.

**Cause.** A read quorum of 4 members meets a write quorum of 7 in one member, who may deny its vote.

**Open.** Expected to fail: `sim.TestLiarsAndLateMembersCannotHideAWrite`, `sim.TestLiarsAndWithdrawnPromisesCannotHideAWrite`, `sim.TestWriteWithoutAStrictQuorumWaitsForLateHomes`.
