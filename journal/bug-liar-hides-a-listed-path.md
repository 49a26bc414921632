# A liar and uninformed members hide a path from a listing

**Found.** A model reviewer found it by reading the code; see [the reviews](not-shipped/lying-nodes.md). The test shows an empty listing.

**Cause.** A listing asked 4 members in each of 2 groups. Three may await the commit notice, and the fourth may lie.

**Open.** Expected to fail: `listing.TestLiarAndUninformedMembersCannotHideAPath`.
