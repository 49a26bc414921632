# Restarts among slow disks exclude an honest member

**Open.** A model tester found it on real processes. Commit 3a1302cb introduced it.

**Symptom.** The syncs of members 0 to 6 took 0.7 s, and members 7 to 9 restarted in turn, one every 5 s. Active epochs followed the restarts. The group still named and excluded members 0, 0 and 1 in one run of 130 s, and members 0, 0, 1, 2 and so on up to 8 in another. With fast disks it named none, and the program before that commit excluded none of members 0 to 6 (one run each). These runs had no client load.

**Cause.** `updateAttemptVote` sums the time without an epoch over separate rounds, and forgives only a quarter of the time with one. That bounds a liar that permits brief epochs, but successful slow rounds reach the same sum. The next epoch then counts as the success of the exclusion, so by reading each repetition lasts 4 times as long, up to 512 s. An absence of 30 s makes the member a retired holder.

**Why it stays.** No fix was attempted, for lack of time. A restart cannot simply reset the sum, because a liar can claim one.

**Test,** expected to fail: `membership.TestRestartsAmongSlowDisksMakeAnHonestMemberASuspect`.
