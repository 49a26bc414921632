# A login after `revoke-tokens` returned a revoked token

**Found by** a model tester, in a random campaign. A gateway that was cut off for under 30 s answered 200 with a token that every gateway then refused. By reading, the tester predicted the same without a fault for over 256 concurrent logins, which a test confirms.

**Cause.** A login required a read that had started after its arrival only for a denial, and its wait for one could time out or be skipped.

**Fix.** A grant needs that read too. The limit of 256 waiting requests protects against anonymous callers, so a login whose credential the old copy accepts waits beyond it.

**Tests.** `login.TestCutOffGatewayIssuesNoRevokedToken`, `TestManyLoginsAfterARevocationAllGetValidTokens`.

**Cost.** A gateway without a read quorum refuses logins at once. It still serves existing tokens for 30 s.
