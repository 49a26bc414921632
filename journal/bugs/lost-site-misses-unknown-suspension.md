# `rebalance --lost-site` removes a failover pair without consent

**Found by** a model tester. East was cut off and suspended, central was then lost, and the command removed it without `--accept-data-loss`. 16 and 18 of 100 deleted secrets returned.

**Cause.** The check believed each survivor's own statement that it was not suspended. A site that is cut off does not know.

**Fix.** `CheckGroupLoss` asks a `suspension.Census` whether the survivors satisfy the rule of a read, with its confirmation by 3 sites of 2 regions. See [the design](../holders-of-a-write.md).

**Tests.** `status.TestClaimsAndPromptsMatchTheQuorumsOfTheRegister`, `rebalance.TestLossNeedsTwoCaughtUpGroupsOfEachKeyRange`.

**Cost.** Under the goal `region`, two survivors alone also need a third site.
