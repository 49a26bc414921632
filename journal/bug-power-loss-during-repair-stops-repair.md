# A power loss during repairs in three sites stopped repair and renewal

**Found by** a model tester, who cut the power while each of 4 groups repaired one dead member. About 2,000 items of 1,000 secrets stayed missing.

**Cause.** A power loss during a lease marks every spare as used, so renewal must restore the missing items. Its dealer fetched 3 whole items for each. For three stripes these determine the secret, so it refused.

**Fix.** The helpers send masked terms, as in a repair but under another label, so the dealer learns only the missing items. It restores up to 7 of a secret. Two refreshes that each restore two stripes were no option: a dealer knows the deltas, so it could combine the items of both.

**Open.** A secret with 8 or more items that no spare can take waits for a replacement. That needs at least 8 dead members in three or four of its groups, all without eligible spares.

**Cost.** A fetch fails if the group's epoch changes meanwhile, and renewal repeats it. Two missing items of a stripe no longer share a fetch.

**Tests.** `TestDealerRestoresAnItemOfEachStripeAndReceivesNoOther`; expected to fail: `TestRenewalStopsAtEightItemsWithoutASpare`.
