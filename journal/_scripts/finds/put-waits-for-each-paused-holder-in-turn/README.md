# A put waits 3 s for each paused holder in turn

**Class.** Availability (C7, C12). A regression of 5f517237.

**Trigger.** A gateway has spent its spare budget. One rack of each site pauses, and a second 2.8 s later.

**Expected.** Puts succeed, because 8 members of each group answer.

**Actual.** 2 to 5 of the 22 puts of the first second fail, in 4 of 4 rounds. None did in 2 rounds with 6e39494b, or with `CONTROL=1`. The script needs spare CPU time.

**Cause.** Without budget, `handleTick` (`internal/core/register/dispersal.go`) waits `maxStoreDelay` from each send: for the home, and again for its spare.
