# A revoked operator's key keeps some power (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** Through one lying node it still [revokes certificates](../../docs/reference/certificates.md#revocation), and with 8 node keys it gives [a false map](../../docs/reference/threat-model.md#outside-these-bounds). `set-address --without-nodes` signs that operator's map file. A cut-off node accepts any revoked key.

**Cause.** Signatures have no trusted time, so a node cannot tell one from before the revocation from a later one. See [the fix for maps](k34-map-of-a-revoked-operator.md).

**State.** Not fixed. The expected-to-fail test is `revocation.TestRevokedOperatorStillRevokesCertificates` (the first only).
