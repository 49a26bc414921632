# A displaced put without items blocked its path

**Found by** a model tester, in the [fix that keeps a displaced proposal](recovery-spreads-proposal-without-items.md). Only site 1 accepted an interrupted put E, and sites 2 and 3 copied it. A put L paused after its stores. Sites 1 to 3 returned one at a time from snapshots that preceded E, only site 0 accepted L, and site 2 restarted. With all nodes up, `get` of the acknowledged version exited with 4 permanently. If site 3 restarted too, E committed without its items.

**Cause.** The copy of L moved E to `Displaced`, which had no mark, so E counted as a vote of site 2. A ballot excluded the promises of site 0 for L and those of site 2 for E, which left no write quorum.

**Fix** (record format 5, changed in place).

- `DisplacedSource` marks the displaced proposal like a copy.
- `DiscardedBallot` bounds the unfinished votes that a record or one of its donors no longer holds. An accept over an uncommitted vote raises it, as does a third proposal, or one of an earlier release. While it is above the commit, the mark has no effect and the record behaves as before.
- `DiscardedCopy` holds one ballot with one source below a possible vote. Without it, a restart of site 0 would raise `DiscardedBallot` for E, and pass that to every later recovery.
- A promise without `DiscardedBallot` also carries the committed proposal. It counts with that if the write above is unrecoverable, and is either a copy or never chosen: a write quorum has promised without a vote for its ballot. Sites 0 and 1 can so both count although they have voted for L and E.

**Why no chosen value is omitted.** Let C be the highest chosen ballot. A record *covers* C if it has committed C, holds C without a mark, or has both `DiscardedBallot` and its fallback (or its unmarked latest proposal) at or above C.

1. A vote for C covers it. Each step that removes an unmarked proposal commits at or above it, or raises `DiscardedBallot` and keeps a higher proposal.
2. A member that rolls back merges a covering member of its group. A group that rolls back, or joins the range, merges two other groups that cover C. If one has `DiscardedBallot`, that is passed on, and the fallback is the second highest proposal by source, as before. Otherwise both show C, which so has two sources: it loses its mark, or raises `DiscardedBallot`. An unproved claim has that effect too.
3. A write quorum therefore covers C. No write quorum can promise without a vote for C, so `isNeverChosen` is false, and a covering promise counts with C, with a higher proposal, or not at all.
4. The counted promises are a write quorum, so they contain a covering one.

Step 2 fails if two voter groups roll back together. That is the [earlier bound](recovery-spreads-proposal-without-items.md), which now applies to a displaced write too. It again needs a write with fewer than 8 shares and no commit in 3 groups.

**Rejected on paper.**

- The mark alone. Let sites 0, 1 and 2 choose E, and site 0 accept L. After rollbacks of sites 1 and 2, one at a time, the records equal the tester's. Only site 0 knows that it has voted for E.
- The marks without the skipped vote: if site 1 keeps its vote for E, the path blocks where E committed before.
- Every unfinished proposal in the record: it needs a limit too, and a proof for each proposal in a catch-up.

**Still open.** With a third unfinished ballot on the path, restarts set `DiscardedBallot`, and the path still blocks. [No such put commits any more](put-without-items-replaces-acknowledged-version.md). That is shown on records only. By reading, a lying donor's false `DiscardedBallot` has the same effect until the next commit.

**Cost.** An accept over an uncommitted vote adds a ballot to the record until the commit. A promise of a record with one unfinished vote carries the committed proposal too.

**Tests.** In `register`: `TestBallotOmitsTwoPutsWithoutItems`, `TestBallotKeepsAChosenPutBelowALatePut`, `TestBallotSkipsAVoteOnlyWithAWriteQuorumOfOtherPromises`, and `TestVotersOfAChosenBallotReportItAfterRollbacks`, which checks steps 1 and 2 on 20,000 random histories. `catchup.TestRecoveryMarksADisplacedProposalOnlyIfOneGroupHasVotes` runs the recoveries. `register.TestThreePutsWithoutItemsBlockTheirPath` is expected to fail. `model/late_write.pml` does not model these rules. The script is `_scripts/finds/displaced-put-without-items-blocks-path`.

The offsets `83000:83078` of all 21 [simulation families](../simulation.md) passed with the fix, 1,638 seeds. Whether any of them reaches two puts without items was not measured.

A model tester ran the script on the fix. It passed as it is, with `TWO_RESTARTS=1` and with `EARLIER_SITE=0`. With `FULL_RESTART=1` it passed once and failed once, on a path whose earlier put had exited with 0, so the refusal was right and the script's expectation wrong. On records, 67,452 histories with one rollback at a time omitted no chosen value. With two groups rolled back together, 14 of about 200,000 omitted a chosen, unreadable write that the earlier code kept. Both versions can then also omit a chosen, intact and uncommitted put below a lost one; this release acknowledges no such put.

**Open again.** Skipping a put allowed [a stale read](read-put-is-omitted-after-three-losses.md), so a ballot now skips only refreshes. The script passed in its one run since, presumably without reaching that state. `register.TestPutOfOneGroupWithoutItemsBlocksItsPathAfterARestart` is expected to fail, and checks the remedy.

**Final fix.** [A ballot commits the write, and keeps its predecessor](../lost-writes.md). That replaces the rules and remedies above. The tests are `register.TestPutOfOneGroupWithoutItemsBlocksNoBallotAfterARestart`. A plain read still refuses, and names the acknowledged version, which is readable by its number.
