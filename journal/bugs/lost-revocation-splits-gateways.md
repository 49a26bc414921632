# A gateway can keep an interrupted change that all nodes have lost (partly open)

**Found by** a model tester, on real processes.

**Symptom.** `revoke-self` got 501 in a site that was cut off, whose nodes then lost their disks. That gateway answered 403, also to a repetition, and the other four served the token.

**Cause.** A reader keeps each signed entry that one node has reported, and never writes it back.

**Fixed for a gateway's own revocations.** It repeats up to 4,096 failed ones every 5 s until they are durable. `login.TestIndeterminateRevocationReachesEveryGatewayAfterItsNodesAreLost` shows that.

**Remains.** An interrupted change of another process can stay in one gateway likewise, until that restarts or the change is repeated. A read that writes back needs a write quorum, and so would fail with half of the sites. A write-back in the background was not built. `signedset.TestReaderKeepsAnInterruptedEntryThatAllNodesHaveLost` is expected to fail.
