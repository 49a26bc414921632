# Restarts among slow disks excluded an honest member

**Found by** a model tester, on real processes. Commit 3a1302cb introduced it.

**Symptom.** The syncs of members 0 to 6 took 0.7 s, and members 7 to 9 restarted in turn, one every 5 s. Active epochs followed the restarts. The group still named and excluded members 0, 0 and 1 in one run of 130 s, and members 0, 0, 1, 2 and so on up to 8 in another. With fast disks it named none, and the program before that commit excluded none of members 0 to 6 (one run each). These runs had no client load.

**Cause.** `updateAttemptVote` sums the time without an epoch over separate rounds, and forgives only a quarter of the time with one. That bounds a liar that permits brief epochs, but successful slow rounds reach the same sum. The next epoch then counts as the success of the exclusion, so by reading each repetition lasts 4 times as long, up to 512 s. An absence of 30 s makes the member a retired holder.

**Fix.** The stall time within 6 saves of a peer's restart, departure or return is charged to that peer (`restarts.go`). A peer whose charges exceed the timeout becomes the suspect directly. From a new suspect until the next epoch nothing is excused, so a stalled group still tries every member. On fast disks the allowance is 0, and nothing changes.

|Option|Assessment|
|-|-|
|A restart resets the sum, or a successful round refunds its saves|A liar among slow disks would claim a restart after each epoch|
|Leave restarts to the backoff of flapping members|It lasts at most 16 s, which a slow round can exceed|
|One sum for each member, and the usual order of suspects|Member 0 would still be the first|
|**One sum for each member, which names the suspect**|Built|

A first version ended the excuses by each member's own count of failed attempts, which stays 0 in a member that only follows the votes.

**Cost.** A liar among slow disks can use both sums, which delays its first exclusion by at most one timeout. They share one decay, so its long-run share stays a fifth. An honest member that restarts continually can be excluded before a liar, and the turns then continue from there. While the votes change, the group can name a successor of the suspect in its log; in a trace that lasted about 0.1 s.

**Test.** `membership.TestRestartsAmongSlowDisksMakeNoOtherMemberASuspect`, `TestLiarThatClaimsRestartsAmongSlowDisksIsTheFirstSuspect` and `TestRestartsAmongSlowDisksDoNotProtectALiar`. `model/suspicion.pml` covers a liar that claims restarts to any members, but not the restarts of honest ones. The script names no suspect.
