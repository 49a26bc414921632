# A staggered restart ends the wait for a drained member

**Open. Found by** a model tester at 25ccca2. Under writes, two members were drained and one restarted 6 s earlier. In 3 of 30 rounds, spares took the other's 3,000 items.

**Cause.** Not established. A transient finding in `internal/repair/absence.go` may be reported as a loss, which since 25ccca2 ends the wait of every member. Neither the parent commit nor the control was run. That change stays, because without it a real loss waits up to 10 minutes for repair.
