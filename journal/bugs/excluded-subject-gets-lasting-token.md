# An excluded subject got a lasting token

**Found by** a model tester. A cut-off site received `role revoke-tokens` but not the preceding `role set`. Its gateway issued 4 tokens that still read 45 s later.

**Cause.** A read without a quorum still adds entries to the gateway's copy, so a login combined the new generation with the old role.

**Fix.** A login takes a generation only if a successful read started after the earlier revocations had arrived, and then compares the role again. This covers `token revoke --all` and all methods. [Token decisions](../token-decisions.md) has the options.

**Test.** `login.TestExcludedSubjectGetsNoTokenFromARevocationAlone`; `model/token_exclusion.pml` (31,221 states, 3 seeded bugs).

**Cost.** The first login after a revocation can wait for one more read. A cut-off gateway answers 503 for that role.
