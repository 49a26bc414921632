# A liar reverts an unacknowledged value that a read returned (open)

**Found by** a model, by reading. In the simulation, one read returns version 2 and the next version 1. Without the liar, the second read is refused.

**Cause.** The writer died after its accept had reached 4 members in each of 2 groups. The first reader reached only those, so its write-back added no holder. The second reached a write quorum that met them only in the liar, who denied its vote.

**No fix was attempted.** The first reader cannot tell its replies from those of 8 surviving share holders, which the brief requires to be readable. The second would need a larger quorum, and would then refuse more reads while nodes are down.

**Test,** expected to fail: `sim.TestLiarRevertsAnUnacknowledgedRead`.
