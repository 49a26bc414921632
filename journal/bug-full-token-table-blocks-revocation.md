# A full token table blocked a revocation

**Found** by a model tester. An operator with a name of 64 characters could not revoke a small token.

**Cause.** The 64 KiB include the signer's certificate, and a creation could fill them.

**Fix.** A creation leaves 256 bytes free. Revoking and signing may use them.

**Cost.** About 3 fewer tokens fit. A table that an earlier release has filled gains the reserve only as tokens are removed; until then, an operator whose name is no longer than the last signer's can revoke any.

**Tests.** `token.TestAnyOperatorCanChangeAFullTable`.
