# One lying node could delay the renewal of spares

**Found by** a model, by reading the code.

**Symptom.** A node that lied about its backlog could use the whole [renewal rate](../../docs/reference/refresh.md#renewal-of-spares) of a gateway.

**Cause.** A gateway serves the most urgent reports first, and cannot verify them.

**Fix.** While another node has a backlog, a node gets at most half of each batch, over all levels.

**Options.** Equal shares would end the priority of stripes that lack an item. A quota of 50 a second would slow those by 2.5 times after a triple death. A second member could confirm a count, but not that of the last node with a backlog, since the members own different keys and finish at different times.

**What remains.** A liar can still cause needless refreshes, and halve the rate of its gateway's other nodes. Two liars that share a gateway can take more. The threat model states both.

**Test.** `refresh.TestFalseBacklogOfOneNodeLeavesHalfOfTheRenewalRate`. It replaces a test that only showed the rate rising to its maximum, which delays no other node.
