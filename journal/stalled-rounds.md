# Slow disks and liars that stall a round

## Problem

A promise withdraws the group's epoch, and the round then needs two saves and a confirmation of every listed member. Three fixes for slow disks had each moved a timeout, and left three bugs: [failed links](bugs/failed-links-among-slow-disks-livelock-epoch.md), [repeated returns](bugs/excluded-slow-disks-interrupt-epoch.md) and [saves above the cap](bugs/saves-above-maximum-timeout-prevent-epoch.md). [One liar](bugs/liar-stalls-its-group.md) could stall every round. The choice of members affects no safety: `model/epoch.pml` permits any list at any time.

## Slow disks

|Option|Assessment|
|-|-|
|Probes, and a save timeout that doubles with each abandoned round|Proposed in a review, and not built. The timeout must fall again once an epoch is active. With failed links, the needed slow members would then be excluded anew|
|A timeout from the largest clique, not from all members|Not built. It needs the hearing of every member in heartbeats, and keeps the cap|
|**No timeout: each member reports a save level, and the levels order the lists**|Built. It replaces the estimate, its decay and cap, the flag of an overdue save, and that flag's exclusion and backoff|

A level is the binary logarithm of the slowest of the last 4 saves, or of the pending one. The cost of a list is the level of its seventh fastest disk, plus a penalty if another is over 2 levels above that. Heartbeats carry the cost of the sender's list, because a receiver may not hear all of its members.

Two orders failed on paper. With the penalty first, 6 fast and 3 slow disks beat the 7 fast ones. If members with an epoch report level 0, the first 7 that finish a slow round exclude the other 3.

|Case, in the simulation|Before|After|
|-|-|-|
|3 slow disks: samples with an active epoch|78 to 93%|100%|
|3 slow disks and 2 failed links|0%|100%|
|4 disks of 31 to 62 s, or of 2 to 4 minutes|0%; not run|100%|
|4 to 10 disks of 3 to 6 s: time to an epoch of all|About 25 s|At most 12 s in 75 runs|

On 40 processes, one run each: with 3 slow disks a restart caused 1 epoch in 45 s, not 12. With a fourth, the next restart led to an epoch of all members in 10 s, not 24.

**Cost.** A member above level 0 syncs 4 KiB every 10 s, and about every 150 ms while it is in no active list. One overdue save excludes a member for about 0.6 s longer. Among slow disks, a stalled one is excluded after 4 to 8 times their duration, not 3. With failed links, a level that fluctuates can change which of two cliques wins.

## A liar

|Option|Assessment|
|-|-|
|Blame the member whose input is missing|Wrong for confirmations, which wait for each other. Signed leaf keys would name a silent member, but not one that sends each peer another key or heartbeat|
|Exclude one member after another, by the clock|[Failed](bugs/liar-stalls-its-group.md): the members disagreed on the turn|
|**The same, with the turn agreed by votes**|Built. It needs no evidence, so it covers every lie in a round|

The votes are those of a view synchronization. A member is in the highest attempt that 4 members have reached or request, and at most 3 are outside an active epoch.

The first versions failed in these ways:

|Mistake|Effect|Correction|
|-|-|-|
|A member withdrew its request in the step that changed its attempt|The suspect's own vote led the others through a further attempt, which they remembered as the successful one. Availability was 27 to 53%|The vote follows the choice of the list, and a request to end an exclusion stays|
|The stall time ran in any attempt|By reasoning, and then in the model: a liar leads 3 members ahead, and makes the others skip its attempt|It runs only in an attempt that 7 members have reached|
|The suspect was excluded if 7 members remained|Those included stalled disks: no epoch in 3 of 90 mixes|The suspect adds 6 levels to a list's cost|
|The timeout followed the second slowest disk|One needed disk of 4 to 8 s made every attempt fail|It follows the slowest, up to what the second lowest cost allows|
|The stall time was compared with the current timeout|That timeout fell when a stalled disk left the list|Each interval counts as a fraction of its own timeout|

With a member that sends no contribution, the group had no epoch before. It now has one after 13 to 40 s, and for 512 s in each 522 from the fifth exclusion on. Over 9 kinds of lie and 100 seeds, it had one in 72 to 100% of the third minute.

**Cost.** A group that lacks an epoch for 10 s for another reason, such as long pauses, can exclude an honest member for 4 s, and for longer if that repeats. A liar that permits the epochs without one honest member keeps that member out for the same times. The suspect stays if the list without it needs a disk that is over 32 times slower.

## Checks

`model/save_levels.pml` has 1.2 million states and 4 seeded bugs, and `model/suspicion.pml` 0.4 million and 5. Both bound the steps until an epoch, for smaller groups. Neither has message delays, which the simulation has. 200 seeds passed in `TestRandomFaults`, `TestConvergenceTime` and `TestEveryCliqueOfSevenSavingMembersLeadsToAnEpoch`, 100 in `TestGroupExcludesALiarThatStallsItsEpochs` and 50 in `TestRandomFaultsWithSlowDisks`.
