# An abandoned item outlasts the faults

**Found by** simulation seed 4104371 at 25ccca2: 7 members of a primary group kept the items of a put that never applied, and asked for a fence every 0.5 s for 3 minutes.

**Cause.** The workers' clocks had jumped back by 15 minutes. A worker fences beyond its own clock only at a birth that two members of one group report in their promises. It proposed as soon as it had a write quorum, and so never heard the only group that held the items. It also never asked the spares. A writer whose clock is ahead has the same effect: the items stayed until a worker's clock passed their birth, and `rebalance` waits for such items.

**Fix.** If the proposer would lower a fence, it asks all 40 voters, and waits while the outstanding promises of some group can still give two witnesses. To rule out a shifted schedule, the fix was enabled only from second 30 of the failing run: the items were erased at 35.5 s.

**Cost.** Such a ballot waits for the farthest group, and at most for its round trip plus the vote timeout of 0.3 s. A liar can request such a fence, which delays the commands in the same batch. Its own silence adds nothing. Holders that always answer later than that are still missed, and a [lone item](bug-k13-future-birth-outlasts-erasure.md) still has no witness.

**Open.** The late holders break the promise that an undecided item is fenced after 15 to 35 s. It takes a writer whose clock is ahead of the workers', and in each group at most one holder that answers in time. The items, of a write that never applied, stay until two holders of a group answer in time or a worker's clock passes the birth. No fix was built: a longer wait only moves the bound, and an unbounded one lets a liar's request and two silent members block the other commands of the batch. Test, expected to fail: `register.TestFenceMissesHoldersThatAnswerAfterTheVoteTimeout`.

**Tests.** `register.TestFenceReachesAnItemOfAnyTwoMembersOfAGroup`, `register.TestWaitForTheWitnessesOfAFenceIsBounded`, `sim.TestObsoleteItemOfTheFarthestGroupIsErased`.
