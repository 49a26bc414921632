# A holder without a route to other sites blocks handoff returns (open)

**Found by** a model tester. One member of a handoff group reached only its own group, and 84 of 110 stripes stayed handed off for 70 s. The other holders resent their items every 4 s.

**Cause.** Only its holder sends a slot, and only the owner starts a return, by its own reachability. The member stays in the epoch, so neither role moves. `CheckReturn` requires all 7 items.

**No fix was attempted,** for lack of time. It needs two parts: an owner that reaches the primary group, and either a spare that takes over the slot or an end of the handoff with 6 copies. The latter weakens the check that guards against a lying node. Stopping the member completes the returns.

**Test.** `repair.TestHolderWithoutAnUplinkBlocksAReturn`, expected to fail. It covers the holder's role.
