# Invalid proposals or one liar can block a path after an unfinished put (open)

**Found by** a model, by reading the code.

**Symptom.** By reading: scattered proposals of an expired or revoked key can block the ballots of a path while a site is down. A liar can keep a put with 7 shares unverified, so that reads time out until the next put.

**Cause.** See [abstention](../abstention.md) and [lost writes](../lost-writes.md#what-remains-by-reading).

**The proposals** are reproduced by `register.TestScatteredInvalidProposalsBlockABallotWhileASiteIsDown`, which is expected to fail. A promise whose proposal has neither a second witness nor a valid signature does not count, so 4 of them take a group out of the quorum.

A prototype counted such a promise as an abstention: in `advanceBallot`, it added the unproved voters to `abstainers` instead of excluding them. That ends the symptom, and the package's other tests pass. It should be safe for the same reason as an abstention: 4 informed members of two groups meet every write quorum in an honest one. It was not kept, because it lets a ballot lose a proposal that only an accept quorum has in further cases, and neither `model/abstention.pml` nor the simulation was run with it.

**The liar** sends the replies of an honest eighth holder, and a ballot may not fetch shares to test them. A plain read must refuse a put with 7 shares in any case. The liar only replaces that refusal, and the mark of a lost put, by a timeout.

**State.** Not fixed.
