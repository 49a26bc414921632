# A liar stalls its group (open)

**Found** by a model reviewer, by reading; see [lying-nodes.md](lying-nodes.md). `membership.TestLyingMemberStallsTheEpochsOfItsGroup`, expected to fail, now shows it: a member answers heartbeats and sends no contribution, and after one restart its group has no epoch for 2 simulated minutes. The group recovers once the liar is stopped.

**Cause.** An epoch needs the confirmation of every listed member, and only heartbeats decide the list. A round has no timeout, and a failed one blames nobody.

**Not built.** Blaming the members whose confirmation is missing is wrong: in the key tree, honest members wait for the liar's blinded key. Excluding each member in turn would find the liar. But the members must agree on the turn without an epoch or a common clock, an ordinary stall would then exclude honest members, and the liar can let each epoch form and end it by the next proposal. It would also leave the stalls of generations and recoveries.
