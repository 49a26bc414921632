# A catch-up forgot a vote that invalid proposals had replaced

**Found by** a model, by reading the code.

**Symptom.** If every donor had replaced its vote for a write by a different lone proposal of an expired or revoked key, a node without its disk dropped them all, and neither regained its vote nor abstained. No loss of a write was shown.

**Cause.** A catch-up asked whether the lone proposal itself could have a quorum. A voter that held the earlier write counted against it.

**Fix.** It asks whether any proposal above the node's own could have one. Only a voter with nothing above that ballot counts against it, and otherwise the node [abstains](../abstention.md).

**Cost.** A liar with a revoked key can now also make a restarting node abstain for a path that is being written, until the next ballot. The holders of that write do not abstain, so they can run it.

**Not covered.** A proposal that is over 7 days ahead is still dropped, because no worker would end that abstention. Only a modified writer makes those, and it [can destroy the path anyway](dishonest-dealer-destroys-secret.md).

**Tests.** `catchup.TestCatchUpAbstainsForAVoteThatLoneProposalsHaveReplaced`, and `REFUTE_BY_ITSELF` in `model/refutation.pml`.
