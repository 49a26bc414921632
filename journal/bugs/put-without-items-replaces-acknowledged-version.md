# A put without items replaced the acknowledged version

**Found by** model testers, as the remainder of [two](recovery-spreads-proposal-without-items.md) [fixes](displaced-put-without-items-blocks-path.md). A lying donor, an upgrade or a third unfinished ballot removed the mark of a copy, and a put with 4 shares committed.

**Cause.** A ballot checked an unfinished write's items only if it could omit the write, and otherwise committed it. A vote query never checked them. The marks thus decided whether data survived, although they can only approximate who has voted. True votes of two sites had the same effect, without a liar.

**Fix.** Paxos forbids proposing an earlier state, but never obliges a ballot to propose.

- A ballot proposes an unfinished write over a committed secret only after its holders report 8 shares, and binds the accept to their epochs. Otherwise it fails. A promise names its committed write for that; no stored format changed.
- A vote query commits on votes only with 8 shares.
- A refused read names the version of such a write, so that `import --overwrite` can replace it.

The first two only withhold accepts and commits, so they can add no stale read. The marks now decide only whether the path heals unattended. Otherwise the previous version stays committed and is repaired, and `recover --write-id` returns it.

**No complete fix exists.** [Two executions](../../model/README.md#unfinished-write-without-items) end with equal records and items, and in one a read has returned the put. The upgrade case is [of the same kind](marked-copy-reverts-put-of-release.md).

**Rejected on paper.**

|Option|Why|
|-|-|
|Omit every unrecoverable write without a commit|It is the stale read of that argument: `OMIT_WITHOUT_QUORUM` with rollbacks in the model|
|Omit it if two groups show at most copies|Let sites 0, 1 and 2 choose it. Site 2 rolls back while site 1 is unreachable, and marks its copy. Sites 2 and 3 then deny a write that a read returned|
|Commit it, and then restore the previous value as a new version|No client wrote that version. It is linearizable only as an operator's put|
|Commit it, and keep the previous value in the state|A new format, and a second write for repair, moves and erasure to follow. Not committing keeps the same|
|Require 9 or more shares, as a margin for liars|A put that has lost exactly two sites would never commit. One intact site and a liar in each other group are 7|

**Still open.** With a liar or three unfinished ballots, the refusal is avoidable in principle, by witnesses for each donated vote and a record of every unfinished proposal. Neither was built.

**Bounds (by reading).**

- Items that are lost after a write quorum has accepted are lost like those of a committed write.
- A liar can report the eighth share of a write that has 7. The holders without an item of it then still keep the previous items, but not the record.
- The rule protects a committed secret. It misses a first version that 669c360 acknowledged without a commit.

**Cost.** A ballot that completes another's write takes one more round trip, up to 0.3 s with a silent site. A vote query that finds a chosen write asks its holders too. Until a put or a destroy, a blocked path refuses soft deletes, fences, refreshes and moves, and its voters keep asking for ballots. By reading, `rebuild` does not restore its previous version, and if that is soft-deleted, the listing page of the path refuses.

**Tests.** Each of these failed without its rule. In `register`: `TestFalseVoteOfASecondGroupCommitsNoCopyWithoutItems`, `TestNoneOfThreeLatePutsCommitsWithoutItems`, `TestBallotThatPausesAfterItsItemCheckCommitsNoLostWrite`, `TestBallotRepeatsACommitWithoutItemsOnlyWithWitnesses` and `TestReadNamesTheVersionOfAnUnfinishedWriteWithoutItems`. `sim.TestAcknowledgedVersionStaysCommittedBelowAPutWithoutItems` covers vote queries, workers and repair. The model has `WITH_LOST_MARKS` and `KEEP_UNCHECKED`. The script is `_scripts/finds/put-without-items-replaces-acknowledged-version`.

`TestLaterBallotKeepsAChosenWriteWithoutItems` and `TestBallotKeepsAChosenPutBelowALatePut` required the commit. They now require that the ballot adopts the write and proposes nothing. The first also requires that the ballot does not try to omit it, and commits it if it replaces no secret: otherwise it passed with `canOmitWrite` always true.

**Runs.** The script needs no liar. With the two checks disabled, version 1 was replaced on 12 of 12 paths; with them, `recover` returned it on all 12. The offsets `93000:93070` of all 21 [simulation families](../simulation.md) passed, 1,470 seeds. They show only that the checks block nothing else, because no seed destroys three stripes.

**Final fix.** [A ballot commits the write, and keeps its predecessor](../lost-writes.md). That replaces the rules and remedies above. The tests are `register.TestReportOfOneMemberEndsNoPredecessor` and `TestLostPutKeepsAFirstVersionThatHasNoCommit`, for the two bounds above.
