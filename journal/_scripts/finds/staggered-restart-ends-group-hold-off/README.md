# Staggered planned restarts end a whole group's hold-off

**Class:** availability (spares used up). **Promise:** R11.

**Trigger:** under writes, drain 2 members of a group, and restart one 6 s before the other. Repeat with further pairs. No fault is injected.

**Expected:** only the restarted member, which forgot the notice, uses spares.

**Actual:** in some rounds spares take every slot of the drained member, about 3,000 items.

**Cause:** not established. Suspected: a transient finding at `internal/repair/absence.go:63` or `:107`, which 25ccca2 sends to every member.

**Repeated:** on 25ccca2 in 2 of 2 runs: 2 of 18 rounds with this script, and 1 of 12 with its predecessor, all from the fourth pair on. Neither `CONTROL=1` nor the parent commit was run. Single restarts and simultaneous pairs used no spares under a lighter load.
