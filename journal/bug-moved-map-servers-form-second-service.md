# Moving all map servers at once forms a second service

**Found by** a model tester, by reading. A test with real Raft servers in one process confirms it: both services accept an update of version 0.

**Cause.** `configure` forms a service if no listed server has state. With only new addresses it cannot tell a move from the loss of all servers, which it must recover from.

**Effect.** While the former servers run, a configuration that still lists them can publish too. A session also takes the nodes' latest map, so changes in sequence build on each other. Concurrent or partitioned ones fork the map.

**Narrowed.** `map show` reports a service that has not ordered the nodes' map, and a change through either service must be a successor of that service's map; see [the fork](bug-repeated-change-deepens-map-fork.md). The runbook says to keep one server in each step.

**Open.** `init` could record the former addresses for `configure` to try. That was not built: it needs a new setting, and fails when the former servers are only cut off. A generation in the map was rejected in the entry above.

**Test.** `mapservice.TestMovingAllServersFormsASecondService` is expected to fail.
