# One future-dated CRL hid later revocations

**Found by** a model tester, on real processes. No release has the bug.

**Symptom.** After one CRL that was dated 2 hours ahead, a certificate that the next CRL revoked still logged in.

**Cause.** Against replays, the gateway discarded each answer with an earlier date.

**Fix.** An answer that omits no known revocation is always taken. One that omits some needs a date that is neither earlier nor in the future. Capping the date at the time of the fetch would still discard a CRL that was issued just before it.

**Test.** `login.TestFutureDatedListHidesNoLaterRevocation`.
