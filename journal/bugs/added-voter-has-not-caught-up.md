# An added site voted on tokens before it had caught up

**Found by** CI, once, in `voters.txtar`. 36 repeats of that script passed. A unit test gave the same error; the logs of the failed run were not kept.

**Symptom.** `rebalance` had added a fifth site, and two of the first four were killed at once. `token create` then failed for a minute, with 3 of 5 sites lacking members that had caught up.

**Cause.** The previous sites alone were a write quorum of the new voters, so the change did not wait for the added one. Its catch-up needs the previous voters, and repeats its calls up to 2 s apart.

**Fix.** `UpdateVoters` first waits until 7 members of each added voter have caught up. It continues after 8 s, so that a site that is down blocks no change. No tester has checked this fix.

**Test.** `signedset.TestAddedSiteHasCaughtUpWhenItBecomesAVoter`.
