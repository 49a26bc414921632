# Restarted sites wait while another site is down, or two have full disks

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Two sites that restart together [wait](../../docs/reference/guarantees.md#restarts-and-lost-disks) while a third is down, as does one while two are down, or if two groups each have 4 full disks. Intact shares stay unreadable until the site returns or [an operator acts](../../docs/operations/blocked-recovery.md).

**A site that is down: no fix exists.** A restarted disk cannot be told from a snapshot, and [two executions](../../model/README.md#rollback-bound) need opposite answers. It is now among the limits. These sources of evidence were considered, and none was built:

|Evidence|Why it fails|
|-|-|
|The rollback counters in other sites|They lag by about 1 s, and a snapshot from that second lacks an acknowledged delete|
|A last counter, sent at a clean stop|The sites can start, recover without its witness, write, and return to a snapshot of that stop. A crash sends none|
|The items of a put in a fourth site|A delete has none|
|A sync in a fourth site before each acknowledgement|It is a write quorum of 4 sites, with a handoff of votes, and delays every write by the farthest|

`integration.TestTwoRestartedSitesWaitForASiteThatIsDown` is now an ordinary test of that wait.

**Full disks: open.** A recovery must store its generation in 3 groups, or a delayed round could count the votes that it has lost. A group with 4 full disks keeps it only in memory. Counting such a group needs a model of a restart that loses the generation, which was not written, for lack of time. `catchup.TestRecoveryWaitsBesideTwoGroupsWithFullDisks` is expected to fail.
