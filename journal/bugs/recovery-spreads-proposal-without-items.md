# A restart spread a refused proposal, which committed without its items

**Found by** a model tester. Writers paused after their stores, three sites returned from snapshots one at a time, and only the fourth accepted the late proposals. Two sites then restarted. Version 2 committed with 4 shares and replaced version 1, for 24 of 24 secrets.

**Cause.** A group recovery copies another group's accepted proposal, because the group may have lost a vote for it. A later ballot counted these copies as possible votes, and so adopted the write without a check of its items. `renewVote` turned them into votes as well.

**Fix.** A record names the source group of a copy (record format 5), as long as no donor shows a vote in any other group, its own included. A write quorum has 3 groups, so a group that lost its vote finds 2 sources unless another group has lost its vote too.

- A promise with such a copy also carries a fallback: the committed proposal, or the displaced one (below). The copy is no possible vote, so the ballot checks the items.
- If the answers rule out 8 shares, the promise counts with the fallback. If they leave that open, the ballot fails.
- `renewVote` skips these copies. The votes of an upgraded cluster are on its own disks, so they still renew.

**Second fix.** At first a copy that replaced another uncommitted proposal was not marked, because the committed proposal would then have been a false promise. One interrupted ballot on the path so brought the bug back. The record now keeps `Displaced`: the highest proposal below the copy that the node itself or a group other than the source holds. A chosen proposal whose vote the node has lost shows in two other groups, of which at most one is the source, so the fallback is never below it.

- Keeping only the node's own proposal is not enough, because a rollback may have removed it (`FORGET_DONATED_PROPOSAL` in the model). So a donor's proposal below the copy is now a claim too, and needs a witness or a signature.
- If that claim is not proved, the mark goes, in the same update of the record.

**Rejected on paper.**

- Storing `ItemEpochs` and refusing the copy: a group is in a later epoch after every rollback, also one that lost a true vote.
- Refusing the accept on two later generations of other groups: it misses an accept that precedes the rollbacks, and stripes that are lost without a recovery.
- One flag for every copy from another group: three rollbacks, one at a time, would then drop a write that a read had returned. It is the model's `IGNORE_SECOND_SOURCE`.

**Bound.** A node cannot tell a restart from a rollback. So the tester's final state is also that of a write which a read returned before its commit, after which two of its voter groups rolled back together and a third group lost its stripe. That write has fewer than 8 shares, and is now omitted where it stayed unreadable before. A write that this release has acknowledged has a commit in 3 groups, and is not affected. That is false for 669c360, whose proposals are therefore [never marked](marked-copy-reverts-put-of-release.md).

**Still open.** A liar in a second group can remove the mark by claiming a vote. A displaced proposal has [a mark of its own](displaced-put-without-items-blocks-path.md) only while no third proposal is unfinished. Both let a put commit without its items, until [a later fix](put-without-items-replaces-acknowledged-version.md) left only a refusal.

**Cost.** A ballot that finds copies takes one more round trip. While absent holders leave open whether such a write is readable, ballots that would keep it fail. Without a worker, a copy waits for a reader or writer. A record with a copy can hold a third proposal until the next commit.

**Tests.** `register.TestLaterBallotOmitsACopiedWriteOnlyIfItIsUnrecoverable`, `register.TestLaterBallotWaitsForTheHoldersOfACopiedWrite`, `catchup.TestRecoveryMarksACopyOnlyIfOneOtherGroupHasVotes`, `register.TestLaterBallotOmitsACopyAndAdoptsTheProposalThatItDisplaced`, `register.TestFallbackIsTheHighestVoteOutsideTheSourceGroup`, `catchup.TestRecoveryKeepsTheProposalBelowACopy`, `replica.TestCopyFromASingleOtherGroupDoesNotBecomeAVote` and `model/late_write.pml`.

**Since then.** The bound above was [a stale read](read-put-is-omitted-after-three-losses.md). A ballot now skips only the copies of a refresh, and those of a put make it fail.
