# A third lost site was removed without consent, and left secrets unreadable

**Found by** the model tester of [the fix of a partly finished batch](restart-after-partly-finished-batch-blocks-moves.md), which caused it. No release has the bug.

**Symptom.** Two sites were lost, and `rebalance --lost-site` was interrupted after it had ended an earlier batch. A third site stopped, and was declared lost without any flag. 5 to 9 of 150 secrets stayed unreadable after its restart.

**Cause.** The limit of two lost groups in a key range knew a stripe that awaited its rebuild only by the source of its move, which had ended.

**Fix.** While a removed group is not yet replaced, and two sites have removed groups, a further loss needs `--accept-data-loss`, and the refusal states that risk. The exact limit still refuses what it can prove.

**Cost.** The map does not tell a lost group from a drained one, so a harmless loss can need the flag too.

**Test.** `rebalance.TestThirdLossNeedsConsentUntilTheEarlierOnesAreReplaced`. The fix had no further tester.
