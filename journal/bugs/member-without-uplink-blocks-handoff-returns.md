# A holder without a route to other sites blocks handoff returns

**Found by** a model tester. One member of a handoff group reached only its own group, and 84 of 110 stripes stayed handed off for 70 s. The other holders resent their items every 4 s.

**Cause.** Only its holder sends a slot, and only the owner starts a return, by its own reachability. The member stays in the epoch, so neither role moves. `CheckReturn` requires all 7 items.

**Fix.** An owner that has not reached the primary group for 10 s asks another member to run its steps. If one holder has sent nothing for 10 s, the handoff ends with 6 items, and the primary group repairs the seventh. `CheckReturn` permits that only if a member that may take that slot answers and has no item. Any 5 items are decodable, so one lying member cannot cause a loss, and former holders still erase only after their own confirmation.

**Cost.** Such a stripe has 6 items in its primary group until repair. During a site outage, each owner with handoffs asks its members once in 10 s for each absent group. A member that runs another's step names a spare for a dead home after 10 s, whatever `repair_delay` is.

**Two or three such holders (fixed later).** Ending with 5 items would let a liar leave the stripe undecodable. The owner now plans their slots onto spares, by ordinary repair, and those send them. No new message or check is needed. It uses spares of the handoff group, which the end of the handoff frees.

**Open.** By reading, a member that runs another's step also cannot list a secret for [renewal](k20-stuck-stripes.md).

**Tests.** In `repair`: `TestHandoffEndsWithoutTheItemOfAHolderWithoutAnUplink`, `TestAnotherMemberReturnsTheStripeOfAnOwnerWithoutAnUplink`, `TestCheckReturn`, `TestSparesReturnTheItemsOfHoldersWithoutAnUplink`.
