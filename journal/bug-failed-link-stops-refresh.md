# One failed link stopped renewal and `refresh`

**Found by** a model tester. A failed link excluded a member from its epoch, and gateways still reached it. `refresh` failed for half of the secrets, and over 100 stripes stayed without a spare.

**Cause.** The dealer preferred that home to the spare, but a node outside an active epoch stores nothing.

**Fix.** A node reports whether it is active. The dealer takes no inactive node as a holder, or as the receiver of a restored item. A member with a full or stalled disk may stay in its epoch, so renewal repeats a failed refresh without the holder that failed, and restores its item on a spare. `sharevault refresh` restores no items, and counts such a secret as failed.

**Cost.** A holder that times out once during renewal uses one spare of the new write.

**Tests.** `TestRefreshAvoidsAHomeOutsideTheEpoch`, `TestRenewalReplacesAHomeWithAFullDisk`.

## Handoff returns

A holder also chose the receiver of a return by reachability alone, so such a home kept its stripes handed off. An owner now records the refusals of each node, for stripes of which at least 4 other copies succeed. After 10 s of them it has the register name a spare, and the holder tries the home and then that spare. `repair.TestReturnUsesASpareForAHomeThatKeepsRefusing` fails without this. It was not run on processes.

**Cost.** The refusing home still receives each attempt. A home that catches up for more than 10 s uses a spare of the stripes that return meanwhile, whatever `repair_delay` is.

**Open.** A home that neither answers the copy nor counts as unreachable uses up the step's timeout, and then no refusal is recorded. The stripe stays handed off: `repair.TestReachableHomeThatNeverAnswersBlocksAReturn` is expected to fail.

The part for handoff returns does not work on real processes; see [worker-discards-return-spares](bug-worker-discards-return-spares.md).
