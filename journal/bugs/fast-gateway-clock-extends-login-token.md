# A fast clock issued tokens that outlasted their maximum TTL

**Found by** a model tester: a gateway 40 days ahead issued a token for 959 h at a role with 10 s, and `/readyz` was 200. Another showed that a gateway 4 minutes behind accepts expired tokens and secret IDs (`slow-gateway-clock-accepts-expired-credentials`).

**Cause.** Each process dated and judged credentials by its own clock. So did `token create` and `role secret-id create`, and a slow gateway accepted expired tokens, JWTs and certificates.

**Fix.** `signedset.Clock` gives the range between the local clock and the median of the sites. Credentials are dated by its start, and must be valid at its end. The version of a role is the sites' time. A token with a future login time is refused, and a skew above a minute fails `/readyz`. [Token decisions](../token-decisions.md) has the options.

**Test.** `login.TestFastClockIssuesNoLastingToken`, `TestFastOperatorClockExtendsNoCredential`, `TestSlowClockAcceptsNoExpiredCredential`, `TestWrongClockOfOneSiteChangesNoVerdict`, `TestTokenWithAFutureLoginTimeIsRefused`.

**Cost.** 503 for a credential that has expired by one clock only. While the nearest sites differ by over 1 s, each read of the tokens asks all voters and takes 0.5 s. A future-dated token of an earlier release works once its login time arrives, unless it is revoked. The TTL in a response is still counted by the gateway's clock.
