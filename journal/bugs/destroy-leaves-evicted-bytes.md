# A destroy did not shorten the erasure of an evicted version

**Found by** model reviewers, by reading.

**Cause.** The store defers the overwrite of a version that a put evicts by up to 10 minutes, and forgot its path. A node that learned a destroy and a put in one commit also deferred, if `DestroyedVersion` was already as high.

**Fix.** Each deferral has a tag of its key. A commit that changes `DestroyedAt` moves those to the prompt eraser. A group that does not keep the key range defers nothing, because it learns of no later destroy. Expediting all deferrals was simpler, but one destroy in 10 minutes would have ended [their gain](../erasure-in-place.md).

**Cost.** 32 bytes for each deferral: about 3 MB a node at 4,000 evicting puts a second, by calculation.

**Tests.** `replica.TestDestroyEndsTheDeferralOfAnEvictedItem` and `store.TestExpeditedErasureHasThePromptDelay`.
