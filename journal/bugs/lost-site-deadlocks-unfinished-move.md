# `rebalance --lost-site` deadlocked behind an unfinished move

**Found by** a model tester. Every run stalled in `moving_secrets`, and the rebuild never began.

**Cause.** Site H held a stripe for the lost site, and was the target of another stripe's move. That move waited for H to be free, and the key range's next move waited for that one.

**Rejected.** Starting the next move early does not help: with 4 remaining sites, each stripe must go to the site that holds the other, and no site may hold both. Reverting the move blocks the secrets that were written after it began, in the same way.

**Fix.** The refresh before the move omits the blocking stripe, as if it had been lost with its site. The rebuild of the same run restores it. A refresh commits only once the 21 other items are durable, which a ballot that just ended the handoff would not ensure.

**Cost.** Such a secret has 12 shares instead of 16 until the rebuild, like the other secrets of the lost site.

**Test.** `integration.TestMoveToTheHolderOfALostGroupsStripeFinishes`.

**Replaced.** The omission [could lose data](rebalance-discards-stripe-of-whole-secret.md). The unfinished move now ends without such a secret, which later moves by [a refresh that computes each item at its new holder](../refresh-relocation.md).
