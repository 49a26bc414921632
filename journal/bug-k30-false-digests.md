# A liar's false digests outlast its replacement (partly open)

**Found by** a model's [review of lying nodes](not-shipped/lying-nodes.md).

**Fixed: other slots.** `rebuild` copied all 7 digests from a stripe's only survivor, but verified only the 3 slots that it rebuilt. With a false digest for another slot, the stripe never became whole. Now it rebuilds every other slot, and stores none unless all match. That costs 6 sums instead of 3, and needs all homes. `TestSoleSurvivorCannotPlantFalseDigests` shows it. `TestEveryLossPatternBecomesDecodableWithFewestItems` and `TestPassResumesAfterPartialStore` expected the 3 sums, and now expect 6.

**Open: its own slot.** In a refresh, and in the rebuild of a wholly lost stripe, only the holder may see its new item, so nobody can check the digest that it reports. Repair then rejects the true item, and the stripe keeps 6 items until the next put. Reads stay right.

A fix could accept an item on which two disjoint sets of 3 helpers agree, and then replace that digest on all holders. Both steps are new messages of repair, and were not attempted.

**Tests,** expected to fail: `TestFalseDigestOfAHomeOutlastsItsReplacement` (rebuild), `TestFalseDigestOfAHolderOutlastsItsReplacement` (refresh).
