# A power loss during repairs in three sites stopped repair and renewal

**Found by** a model tester, who cut the power while each of 4 groups repaired one dead member. About 2,000 items of 1,000 secrets stayed missing.

**Cause.** A power loss during a lease marks every spare as used, so renewal must restore the missing items. Its dealer fetched 3 whole items for each. For three stripes these determine the secret, so it refused.

**Fix.** The helpers send masked terms, as in a repair but under another label, so the dealer learns only the missing items. It restores up to 7 of a secret. Two refreshes that each restore two stripes were no option: a dealer knows the deltas, so it could combine the items of both.

**Second fix.** A secret with 8 or more items that no spare can take still waited for a replacement. That needs at least 8 dead members in three or four of its groups, all without eligible spares. Three ways around the limit were examined:

|Option|Why it was rejected at first|
|-|-|
|Restore more than 7 items if they do not determine the secret|With 2 missing items in each stripe, that holds for 82 of the 194,481 choices of slots|
|Restore 7, and leave the rest to local repair, for which the new write has unused spares|Each item stores the digests of its stripe, and nobody can compute that of a missing item without the item. Repair would have no check, and the write would commit with fewer than 28 items|
|Pad the terms for the receiving spare, so that the dealer sees nothing|The spare must get only the new item, so neither party can check the old digest, and one lying helper could corrupt the slot. It also needs a new kind of material in the audit's proof.|

The last one is [now built](../refresh-relocation.md), with redundant sums in place of the digest.

**Cost.** A fetch fails if the group's epoch changes meanwhile, and renewal repeats it. Two missing items of a stripe no longer share a fetch.

**Tests.** `TestDealerRestoresAnItemOfEachStripeAndReceivesNoOther` and `TestRenewalRestoresEightItemsOfWhichTheDealerReceivesNone`.
