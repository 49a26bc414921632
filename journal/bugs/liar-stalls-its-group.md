# A liar stalls its group (partly fixed)

**Found** by a model reviewer, by reading; see [lying-nodes.md](../lying-nodes.md). In the simulation, a member answered heartbeats and sent no contribution, and after one restart its group had no epoch for 2 minutes.

**Cause.** An epoch needs the confirmation of every listed member, and only heartbeats decide the list. A round has no timeout, and a failed one blames nobody.

**Failed attempt.** Blaming the members whose confirmation is missing is wrong: in the key tree, honest members wait for the liar's blinded key. A prototype instead excluded one member after another, for 3 s each by the wall clock, after 10 s without an active epoch. It kept a successful exclusion for a minute. Each case ran once, for 120 s in the package's simulator:

|Case|Time with an active epoch|
|-|-|
|The silent liar, equal clocks|50%|
|The same, each clock 3 s after the previous member's|0%|
|No liar, those clocks, after a partition of 15 s|88%|

The members cannot agree on the turn without an epoch or a common clock, and then the exclusions delay an ordinary heal. It was not kept.

**Fix.** The members now agree on the turn by votes, without clocks: see [the design](../stalled-rounds.md#a-liar). `membership.TestGroupExcludesALiarThatStallsItsEpochs` covers 9 lies, and `TestExclusionOfALiarGrowsAndEndsWithItsReplacement` the one that expected the failure before.

**Open.** A liar that takes part in each epoch can still raise its group's recovery generation again and again. That voids the group's votes, and aborts its recovery. Donors believe one member about its own group, because a recoverer's generation must be stored before it reads their records. Requiring a second member does not help, since any member may start a recovery, and honest ones then adopt its generation. A bound of one generation for each epoch would, but a recovery must be able to exceed a generation that it learns from a donor. This was not attempted.

A later review of these options found none that is small: each changes the recovery protocol and its model. No code was tried.
