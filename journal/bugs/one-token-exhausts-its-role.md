# One holder of a role can block its other tokens (open)

**Found by** a model, by reading the code.

**Symptom.** Its stalled requests take the slots of the whole role. A role that is full of self-revocations refuses `revoke-self` with 503; `token revoke` works.

**Cause.** The limits apply to a role, because a login yields any number of tokens. See the fixes of [slots](stalled-uploads-block-all-tokens.md) and [self-revocations](self-revocations-block-operator-revocation.md).

**State.** Not fixed. The expected-to-fail test is `login.TestFullRoleRefusesTheSelfRevocationOfAnotherToken` (the second only).
