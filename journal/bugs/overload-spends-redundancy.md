# Overload uses up spares without any fault (partly fixed)

**Found by** a model, in a measurement.

**Symptom.** A saturating import left 1.3 million stripes without a spare, and caused 36 million rebuilt items. Beside 7 pausing nodes of 50, an import handed off over a third of its secrets. A network cut of over 2 s also uses spares. Until their renewal, such stripes are not repaired after a death.

**Cause.** Neither a writer, the failure detector nor repair could tell a starved node from a failed one. [An earlier fix](k17-overload-uses-spares.md) covers only late homes; [the run](../where-the-time-goes.md) came later.

**Fix.** Puts wait for late and silent members beyond a budget, votes wait longer for an epoch, and a pause of 0.8 s ends no epoch. [The design](../slow-member-redundancy.md) has the figures and costs.

**Tests.** `register.TestPutWaitsForABrieflyLateMember`, `register.TestSlowAndPausedMembersDisplaceOneItemInAHundredPuts`, `membership.TestStarvedMembersCauseNoEpochChange`, `node.TestParkingOutlastsARekeyWithStarvedMembers`.

**State.** Longer pauses and cuts still use spares. The full-size import has not been repeated.
