# `access query` missed a whole run after a return to cold snapshots

**Found by** a model tester, at 9494dd22.

**Symptom.** The nodes ran without a collector, and returned to copies from a clean stop. Despite `audit declare --lost --since`, the query reported no gap.

**Cause.** A restored node names the same closed predecessor as the lost run, and the query read no statement.

**Fix.** A declared loss revokes the links after its start, as in the audit. The losses come from the statements, and from the audit state once those are pruned. If either is unreadable, no link counts. `accessquery.listCovered` now lists the kinds of evidence that cover a time, and all other time is a gap.

**Test.** `accessquery.TestDeclaredLossRevokesTheLinkOfARestart`.
