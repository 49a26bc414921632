# Continuous check-and-sets can time out a put (open)

**Found** in the simulation, as a cost of [settling writes by check-and-set](bug-cas-does-not-settle-indeterminate-put.md). With 5 closed-loop check-and-set clients, one of 6 puts timed out in 3 of 48 random clusters, and in 4 of 12 with 50 to 100 ms between sites in each direction.

**Cause.** Each successful check-and-set supersedes the puts on their way to a delegate. A delegate defers check-and-sets for a starved put, but not those at a competing delegate.

**Design, not built.** A delegate must not raise the put's `VersionLimit`, because only the writer knows that its caller still waits. The writer's own ballot needs no limit, so a writer that was superseded twice could run one at a delegate's priority. That adds competing ballots to a hot path, and needs measurements.

**Test**, expected to fail: `sim.TestCheckAndSetsTimeOutAPut`.
