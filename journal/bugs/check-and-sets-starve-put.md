# Continuous check-and-sets can time out a put (fixed)

**Found** in the simulation, as a cost of [settling writes by check-and-set](cas-does-not-settle-indeterminate-put.md). With 5 closed-loop check-and-set clients, one of 6 puts timed out in 3 of 48 random clusters, and in 4 of 12 with 50 to 100 ms between sites in each direction.

**Cause.** Each successful check-and-set supersedes the puts on their way to a delegate. A delegate defers check-and-sets for a starved put, but not those at a competing delegate.

**Narrowed.** A trace showed why delegates compete: a client skipped a relay that seemed 50 ms late, and clients disagreed about that, as they do after a route has become slower. The limit is now 300 ms. With 50 to 100 ms between sites, a put timed out in 7 of 36 clusters, against 25 before. The cost is that a relay that is up to 300 ms late delays contended writes. `register.TestClientsAgreeOnTheRelayUnlessItIsFarTooSlow` tests it.

**Failed attempts,** on an earlier commit with 21 of 36 clusters:

|Change|Clusters with a timeout|
|-|-|
|Defer check-and-sets after the first supersession, and order puts first|17; with no lateness limit, 3 instead of 0|
|Add 8 round trips to the wait for a delegate|18|
|A relay always takes the same worker|18|

[Less competition between delegates](k19-failures-despite-quorums.md) did not help either: 11 of 60 clusters against 12, and 15 with still longer waits.

**Design, not built.** A delegate must not raise the put's `VersionLimit`, because only the writer knows that its caller still waits. The writer's own ballot needs no limit, so a writer that was superseded twice could run one at a delegate's priority. That adds competing ballots to a hot path, and needs measurements.

**Fix.** [Tickets and reservations](../hot-paths.md). Tests: `sim.TestCheckAndSetsTimeOutNoPut`.
