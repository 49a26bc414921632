# Saves of over 30 s prevent an epoch

**Found by** a model, by reading [the fix for slow disks](slow-disks-livelock-epoch.md), and confirmed in the membership simulation. After one restart, with 4 or 10 slow disks, sampled for 3 minutes once 20 times the shortest save had passed:

|Duration of a save|Samples with an active epoch|
|-|-|
|10 to 20 s, 14 to 28 s|All|
|20 to 40 s, 31 to 62 s|None|

**Cause.** The estimate of a save is limited to 10 s, and so the timeout to about 30 s. Above that, the earlier livelock returns: each round has an overdue member, and is abandoned for the next.

**Fix.** The timeout is gone. Members report the logarithm of the duration of their saves, and lists are compared by it. [The design](../stalled-rounds.md) has the options and costs.

**Tests.** `membership.TestSavesOfAnyDurationLeadToAnEpoch`, which expected the failure before.
