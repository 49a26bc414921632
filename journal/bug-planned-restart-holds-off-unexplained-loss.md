# A detected loss did not end the wait for a drained member

**Found by** a model tester. Shares that one member had discarded were still missing after 45 s, while another was drained.

**Cause.** Only a step counted a stripe's missing items, and [none ran during a hold-off](bug-fewest-shares-too-high-during-hold-off.md). The rule also compared counts only, so a drained spare explained a missing item that it never had.

**Fix.** Repair onto homes continues during a hold-off. A reported loss ends the hold-off, and so does a missing slot of which no deferred member is the home or assigned spare. An item that the first step after a commit rebuilds does not: a step can overtake the last item of a write.

**Cost.** One rotten item during a reboot uses a spare of the stripes that its member owns. The decision is local, as before: the other owners keep waiting for stripes that lack only the drained member's item. That part of the promise is open: `repair.TestDetectedLossEndsTheHoldOffOfOneMemberOnly` is expected to fail.

**Tests.** `repair.TestDetectedLossEndsAHoldOff`, `TestDrainedSpareExplainsNoLoss`.
