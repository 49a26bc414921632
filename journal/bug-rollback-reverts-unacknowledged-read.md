# A rollback can revert an unacknowledged value that a read returned (narrowed, open)

**Found by** the restart model, as its run `WITH_GROUP_ROLLBACK`.

**Cause.** A read returned a proposal once 4 members in each of 2 groups had accepted it. If one of those groups then rolls back while the other is down, it recovers from the two that never saw the proposal, and the next read returns the older value. No acknowledged write is lost.

**Narrowed.** A read now returns such a proposal once 4 members in each of 3 groups hold it, or two members report its commit. Otherwise it writes the proposal back to every reachable voter, and returns when that has succeeded or one poll has passed. Three groups of 4 suffice, because the recovery merges 7 members of each of the two other groups. A whole write quorum would have delayed every read that overlaps a write; this rule keeps `TestReadOfAKeyBeingWrittenEndsWithTheThirdGroup` within its one round trip.

**What remains.** The read reaches only two groups, or the others refuse the write-back for a higher promise. Then, before a worker resolves the proposal, one of the two is restored from a snapshot while the other is down.

That cannot be closed without giving up one of two requirements. The reader must answer, because it cannot tell the proposal from an acknowledged write of which 8 shares survive. The restarted group must recover while one site is down, and cannot tell its snapshot from a plain restart.

**Cost.** A read of a path whose writer stopped in mid-write waits for two polls, about 0.2 s plus their round trips, if only two groups answer. A read that overlaps a write can need one more round trip to a third group. Neither was measured on a cluster. In virtual time, `degraded.TestDegradedReadCoversBothWritesOfAKeyInProgress` went from 38 to 108 ms for an uncommitted value. That case relied on the old rule; two new cases, with the commit in only one near group, still require 38 ms.

**Tests.** `register.TestReadWritesAChosenProposalBackToEveryReachableGroup`. `catchup.TestRollbackRevertsAProposalOfTwoGroups` is expected to fail.
