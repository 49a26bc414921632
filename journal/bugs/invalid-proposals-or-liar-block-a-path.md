# Invalid proposals block a path while a site is down

**Found by** a model, by reading the code, and then reproduced in a unit test.

**Symptom.** Four members of a group each hold another proposal of an expired or revoked key. While another site is down, no ballot of that path gets a quorum.

**Cause.** A promise whose proposal has neither a second witness nor a valid signature did not count, so 4 of them took a group out of the quorum.

**Fix.** A ballot that cannot reach a quorum otherwise counts those promises as [abstentions](../abstention.md). It then needs 4 other members in each of two groups, which meet every write quorum in an honest one. A liar gains nothing, because it could already claim to abstain.

A first prototype counted them so in every ballot. That would drop a proposal that only an accept quorum has even if one more promise would prove it, which is `COUNT_UNPROVED_PROMISE` in `model/liar.pml`.

**Cost.** Such a ballot can drop a proposal that only an accept quorum has. No client has seen it.

**What remains.** With 7 such members in all but one of the groups that answer, the ballot still fails, as with [abstainers](abstainers-block-a-path.md). The second half of this report, [a liar and a put with 7 shares](liar-keeps-a-put-unverified.md), is open.

**Tests.** `register.TestScatteredInvalidProposalsBlockNoBallotWhileASiteIsDown`, `TestUnprovedPromisesNeedAReadQuorumOfOthers`, and `UNPROVED_IS_INFORMED` and `UNPROVED_NEVER_PROMISES` in `model/abstention.pml`.
