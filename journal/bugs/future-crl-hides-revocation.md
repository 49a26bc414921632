# One future-dated CRL hid later revocations

**Found by** a model tester, on real processes. No release has the bug.

**Symptom.** After one CRL that was dated 2 hours ahead, a certificate that the next CRL revoked still logged in.

**Cause.** Against replays, the gateway discarded each answer with an earlier date.

**Fix.** Every verified answer adds its revocations. It releases a certificate only if it is dated after each answer that has listed it, and not in the future. Capping the date at the time of the fetch would still discard a CRL that was issued just before it.

**First attempt.** It took or discarded whole answers. The model tester of the fix showed two regressions: a future-dated CRL that dropped one serial lost its new revocations, and the replay of a hold and its release undid a later revocation.

**Limit.** A replay of a future-dated answer releases a certificate once its date is less than a minute ahead, unless a later answer has listed it. That needs both the issuer's wrong clock and control of the network.

**Tests.** `login.TestFutureDatedListHidesNoLaterRevocation`, `TestOnlyALaterListReleasesACertificate`.
