# Logins by certificate ignore revocation lists (open)

**Found by** a model, in the manual, which stated it as a limit.

**Symptom.** A certificate that its issuer has revoked [logs in](../../docs/guide/access.md#logins) until it expires, or its role excludes it. No rate limit is set by default.

**Cause.** The gateway reads no CRL, and asks no OCSP responder.

**State.** Not fixed. The expected-to-fail test is `login.TestRevokedCertificateLogsIn`.
