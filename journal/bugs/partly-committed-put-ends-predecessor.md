# A lost put that one group had committed ended its predecessor

**Fixed. Found by** a model tester, beside [the false success of `SettleWrite`](settle-reports-lost-put-as-saved.md).

**Symptom.** Three sites returned to snapshots, and the fourth had the commit of a put that was never acknowledged. That held for about half of the indeterminate puts in two runs with slow disks. Under a version limit of 1, the acknowledged version was "not retained", although the three sites had 12 of its shares. It is beyond the bound of two rolled-back groups.

A refresh had the same bug, under any limit: its commit ended the source, so the acknowledged version was unreadable. A unit test asserted that result.

**Cause.** Two witnesses of a commit made a ballot forget the replaced write. The recovery copies that commit to every group, so the records equal those of an acknowledged write.

**Fix.** [Only evidence of items removes the name of the replaced write](../lost-commits.md), and a ballot restores that write once its successor certainly has fewer than 8 shares.

**Tests.** `register.TestLostPutThatOneGroupHasCommittedKeepsItsPredecessor` and the others in `finished_writes_test.go`, `sim.TestLostCommits` and `integration.TestLostCommitsRestoreTheAcknowledgedVersion`. The script is `_scripts/finds/partly-committed-put-ends-predecessor`.
