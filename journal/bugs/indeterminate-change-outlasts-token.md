# An indeterminate change can take effect after its token's end (open)

**Found by** a model, by reading the code.

**Symptom.** A change that was proposed before a revocation can complete later. A renewal that answered 501 can revive its token after the expiry.

**Cause.** Another proposer completes an accepted write, and copies of the signed set merge without a ballot. See [the fix for refused renewals](refused-renewal-revives-expired-token.md).

**State.** Not fixed. The expected-to-fail test is `login.TestIndeterminateRenewalRevivesAnExpiredToken` (the renewal only).
