# A replaced liar stayed a witness for a forged token

**Found by** a model tester, who repeated the unit tests. `TestReplacementOfALiarCountsAgain` failed in 16 of 200 runs on one thread, and in 4 of 200 on two. It was not shown on the real programs, where it needs lying nodes.

**Symptom.** A reader accepted a token that a revoked operator key had signed, although its group never had two liars at once.

**Cause.** The test was right. A reader kept a node's unconfirmed entries until a reply of that node's next life. It asks only the nearest quorum, so it need never receive one. The next liar of that group then had a witness, however long ago the first had been replaced. The test failed whenever its second read omitted a group that its first had asked.

**Fix.** A node is a witness only for 10 s after its latest reply. A round keeps asking a node whose entries are unconfirmed, so that two honest witnesses still meet if one is late.

Two liars that reply within 10 s of each other count as simultaneous. An exact rule would ask the first witness again after the second. I did not build it: it adds a round trip to each first read of a set whose operator's certificate has expired, which is ordinary use. The Spin model has no time and is unchanged.

**Tests.** `signedset.TestReplacedLiarIsNoWitnessBeforeItsReplacementAnswers` failed in 10 of 10 runs before the fix. `TestLateWitnessConfirmsAnEntryOfARevokedSigner` fails without the repeated calls, or without the comparison when a witness returns. The test that found the bug is unchanged.
