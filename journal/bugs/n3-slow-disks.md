# `status` says that writes work while slow disks fail them

**Found by** a model tester. With `dev slow --iops 8` in three sites, 34 of 35 puts were indeterminate, and 15 of 35 samples said "Reads and writes work".

**Cause.** The threshold of 1.5 s assumed that a put waits for 3 syncs. In a rerun with 6 sites, puts took 2 s at measured syncs of 0.5 s, and timed out at 1.0 s: 12 of 14 failed, and 23 of 25 samples said that writes work.

**Wrong guess.** That single measurements were noisy, and a maximum over a window was needed. They were steady at 1.0 s, and a window would prolong each false alarm.

**Fix.** The threshold is 0.8 s, also in the alert. In the same run, every sample beside a failed put said "Writes failing".

**Test.** The scenario "three sites with syncs of 1 s".

**Cost.** It also said so beside 5 puts that succeeded after 2 to 3 s.
