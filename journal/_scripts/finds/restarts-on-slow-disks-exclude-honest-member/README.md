Class: availability, misleading log. Promises: R5, and epochs.md#suspects ("no active epoch for 10 s"). Regression of 3a1302cb.

Trigger: syncs of 0.7 s on members 0 to 6, while members 7 to 9 restart in turn, one every 5 s.

Expected: no suspect, because each restart ends in an active epoch. Actual: the group names and excludes member 0 after about 45 s, then again, and in the worse run each member up to 8.

Cause: `updateAttemptVote` in internal/core/membership/suspicion.go sums `stallFraction` over separate successful rounds. `reviewExclusion` counts the next epoch as a success, which lengthens the exclusion.

Repeats: 2 of 2, and once with 0.4 s syncs and one restarting member. CONTROL=1: none. The binary of 32ddcf31 excluded none of members 0 to 6.
