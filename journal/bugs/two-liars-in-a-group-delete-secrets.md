# Two lying nodes in one group can delete or roll back secrets (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** They [confirm each other's claims](../../docs/reference/threat-model.md#outside-these-bounds). One liar with a valid client key can do so on that client's paths. A stolen provisioner key can enrol the two.

**Cause.** A node believes a claim that two members of one group make. More witnesses would tolerate fewer dead members.

**Attempt.** Commit notices from two members deleted nothing in 30 s. The test shows the forged deletion in a read; an erasure through a catch-up or a ballot was not tried.

**No fix is possible with these quorums.** Any 8 shares must return a secret, so a reader may hear only 4 members in each of 2 groups, of which one group may have missed the write. In the other, a write needs 8 of 10 members, and so 2 of those 4. If those 2 lie by withholding it, the replies equal those of a cluster without that write, whatever is signed. Requiring 9 members tolerates two liars, but then 2 dead members in each of two groups stop their writes, and about 30 nodes die each day. `model/scattered_liars.pml` shows the same bound for liars in two groups.

A forged deletion alone could be refused by its signature, but not once the signer's key has expired, which is why witnesses exist. Two liars would still roll the path back.

**State.** Not fixed. The expected-to-fail test is `integration.TestReaderBelievesADeletionThatTwoLiarsOfOneGroupForge` (the wrong read only).
