# Two lying nodes in one group can delete or roll back secrets (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** They [confirm each other's claims](../../docs/reference/threat-model.md#outside-these-bounds). One liar with a valid client key can do so on that client's paths. A stolen provisioner key can enrol the two.

**Cause.** A node believes a claim that two members of one group make. More witnesses would tolerate fewer dead members.

**Attempt.** Commit notices from two members deleted nothing in 30 s. The test shows the forged deletion in a read; an erasure through a catch-up or a ballot was not tried.

**State.** Not fixed. The expected-to-fail test is `integration.TestReaderBelievesADeletionThatTwoLiarsOfOneGroupForge` (the wrong read only).
