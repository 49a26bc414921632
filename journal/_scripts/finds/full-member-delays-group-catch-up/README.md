# One full member delays its group's catch-up by 20 s

**Class:** availability, minor and bounded (model-labelled). **Promise:** docs/guarantees.md:119, members with full disks "do not block their group".

**Trigger:** a site restarts, and one member's disk fills 0.7 s after that member's start.

**Expected:** the other 9 catch up in about 1 s, as they do if that member is dead (`CONTROL=1`).

**Actual:** all 9 need 20.7 s.

**Cause (read, not traced):** `AttemptCatchUp` pulls from each member in turn, without `AcceptsVolatileGenerations`. The full member then waits in `Sync` (`internal/catchup/exchange.go:57`) until `taskTimeout` (`internal/node/handlers.go:29`), although it is no eligible donor.

**Repeated:** at 25ccca2 and at ff32c64. A disk that was full before the start did not show it.

**Elsewhere (not run):** 3 such members may cost 60 s, and a single restarting neighbour may wait too.
