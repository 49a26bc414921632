# Restoring a role's lowered `--max-ttl` revived its tokens

**Found by** a model tester, once; a test repeats it.

**Cause.** A gateway computes a token's end from the role's current maximum TTL, and nothing recorded an earlier one.

**Fix.** When `role set` raises the maximum TTL, the role records the login time up to which tokens had ended. Revoking the role's generation would also have ended the valid ones.

**Test.** `login.TestRaisedMaximumTTLRevivesNoToken`.

**Cost.** One field in the unreleased version 2 of a role. A token that ends in the second for which the change travels is still revived.
