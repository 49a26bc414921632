# A put that was read is omitted after three sites lose it

**Fixed for a lost region, and open for two simultaneous rollbacks. Found by** reading, and confirmed by tests on the real records. Three groups accept a put, a read returns it, and its client dies before the acknowledgement. Two of those groups lose their votes together, and a third site loses its stripe. The next ballot omits the put, and a later read returns the previous version. That is a stale read. The put has fewer than 8 shares by then, so the right answer is a refusal.

**Cause.** A group that catches up marks a proposal as a copy if only one other group shows a vote for it, and a ballot skips the copies of an unrecoverable write. That assumes that at most one group has lost its vote. [Its design](recovery-spreads-proposal-without-items.md) accepted this bound.

|The two groups|State|
|-|-|
|Are lost for good, as with a region|Fixed. The map shows it, so a ballot skips no copy of a put of which two primary groups are removed. Reads refuse until a put or a destroy|
|Return from snapshots or with empty disks, before either has caught up|Open. A node cannot tell that from a restart|

**Designs for the open case.**

|Option|Assessment|
|-|-|
|Skip a copy only if that changes no readable value: remove `isUnread` from `isSkipped`|Ends the stale read, with no change of a message or format. But a put that one site has accepted, and whose items three sites have lost, again blocks the reads of its acknowledged predecessor once a site restarts. Seven tests of the register expect those paths to heal, and fail. Not adopted|
|Set no mark in a recovery that finds fewer than 3 current groups|Heals after restarts of one site at a time, and refuses otherwise. It changes what an acceptor reports, and needs the model and new seeds. Not built|

**Tests.** `register.TestPutThatWasReadIsNotOmittedAfterTheLossOfARegion` returned the previous version before the fix. `register.TestPutThatWasReadIsOmittedAfterTwoSimultaneousRollbacks` is expected to fail. Neither was run on processes.
