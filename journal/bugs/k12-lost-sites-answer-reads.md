# Sites that were declared lost answer old versions

**Found by** a model, as a limit of `model/lost_region.pml`.

**Cause.** Removed nodes already ask a group of their map for a later one every 2 s, and the others answer that. But the map that removes a group still names it in its key ranges, so a node that held it kept voting.

**Fix.** `getRole` gives a removed group no vote and no suspension report, and the node refuses confirmations.

**Remains.** Two sites that run and reach no holder of that map still answer a client that reaches none either. Under the goal `site` they cannot tell that from the death of all others, in which case the brief wants an answer. Under the goal `region` they lack the third site. On a real cluster, 15 of 40 reads inside a partitioned and removed region returned the old version, and none did once the partition had healed.

**Tests.** `integration.TestSitesThatWereDeclaredLostFetchTheMapAndAnswerNoRead`; the seeded bug `REMOVED_GROUP_VOTES`. `TestSitesThatWereDeclaredLostAnswerOldVersionsWhileCutOff` is expected to fail. Unlike the first, it offers the removed nodes no map, and so shows that they fetch it.
