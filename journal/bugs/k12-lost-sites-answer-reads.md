# Sites that were declared lost answer old versions

**Found by** a model, as a limit of `model/lost_region.pml`.

**Cause.** Removed nodes already ask a group of their map for a later one every 2 s, and the others answer that. But the map that removes a group still names it in its key ranges, so a node that held it kept voting.

**Fix.** `getRole` gives a removed group no vote and no suspension report, and the node refuses confirmations.

**Remains.** Two sites that run and reach no holder of that map still answer a client that reaches none either. Under the goal `site` they cannot tell that from the death of all others, in which case the brief wants an answer. Under the goal `region` they lack the third site. On a real cluster, 15 of 40 reads inside a partitioned and removed region returned the old version, and none did once the partition had healed.

**No fix is possible under the goal `site`.** In one execution, the two sites are cut off, and the operator declares them lost; the others then acknowledge a write. In another, all other sites burn at the moment of the cut. The two sites and their client receive the same messages in both, for ever. The brief requires an answer from their 8 shares in the second, and that answer is stale in the first. A lease that expires without the others refuses in both. The other way out is never to write without them, which leaves a lost region's secrets read-only for good. The goal `region` chooses the refusal.

**Tests.** `integration.TestSitesThatWereDeclaredLostFetchTheMapAndAnswerNoRead`; the seeded bug `REMOVED_GROUP_VOTES`. `TestSitesThatWereDeclaredLostAnswerOldVersionsWhileCutOff` is expected to fail. Unlike the first, it offers the removed nodes no map, and so shows that they fetch it.
