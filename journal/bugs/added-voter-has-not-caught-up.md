# An added site voted on tokens before it had caught up

**Found by** CI, once, in `voters.txtar`. 36 repeats of that script passed. A unit test gave the same error; the logs of the failed run were not kept.

**Symptom.** `rebalance` had added a fifth site, and two of the first four were killed at once. `token create` then failed for a minute, with 3 of 5 sites lacking members that had caught up.

**Cause.** The previous sites alone were a write quorum of the new voters, so the change did not wait for the added one. Its catch-up needs the previous voters, and repeats its calls up to 2 s apart.

**Fix.** `UpdateVoters` first waits until 7 members of each added voter have caught up. It continues after 8 s, so that a site that is down blocks no change.

**Tester.** A model tester added 1 or 2 sites 14 times, in 7 runs of the real programs, while tokens were created, revoked, listed and used. It killed, paused or cut off added and previous sites, 10 times just before the change of the voters, and twice killed the command. No revoked token returned and no acknowledged one vanished. After each completed change, `token create` succeeded without two previous sites. With an added site down, the change took 8 to 9 s. Without a write quorum, `rebalance` ended after its minute, with exit code 0 and the advice to repeat it.

**Test.** `signedset.TestAddedSiteHasCaughtUpWhenItBecomesAVoter`.
