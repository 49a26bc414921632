# A lost put that one group has committed ends its predecessor

**Open. Found by** a model tester, beside [the false success of `SettleWrite`](settle-reports-lost-put-as-saved.md).

**Symptom.** Three sites return to snapshots, and the fourth has the commit of a put that was never acknowledged. That held for about half of the indeterminate puts in two runs with slow disks. Under a version limit of 1, the acknowledged version is "not retained", although the three sites have 12 of its shares. Reads time out, `status` fails, and `rebuild` was stopped after 551 passes. A new put heals the path. It is beyond the bound of two rolled-back groups.

**Cause.** Two witnesses of a commit finish a put. The recovery copies that commit to every group, so the records equal those of an acknowledged put.

|Option, none built|Obstacle|
|-|-|
|Check the items in every ballot that still finds a predecessor|A further round trip for each uncontended put|
|Finish a put only with the commits of three groups|The recovery copies the commit to all four|
|Check only in a ballot without a new put, and pin a predecessor that has 8 shares if the put has not|The likeliest fix. It must not mark the put as lost, because that erases the last shares of a write that may be acknowledged. A reader or node must ask for that ballot although the record is settled, and any earlier ballot drops the predecessor. It needs a change of `model/lost_write.pml`|

**Test.** `register.TestLostPutThatOneGroupHasCommittedEndsItsPredecessor` is expected to fail.
