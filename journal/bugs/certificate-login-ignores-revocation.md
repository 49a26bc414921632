# Logins by certificate ignored revocation lists

**Found by** a model, in the manual, which stated it as a limit. A certificate that its issuer had revoked logged in until it expired.

**Cause.** The gateway read no CRL, and asked no OCSP responder.

**Fix.** A login checks each certificate below the role's authority at the URLs that its issuer has signed into it, from the top, so a revoked intermediate chooses no URL. It needs no setting. A CRL in the role, as Vault has it, was rejected: the default would stay unsafe, and a role has at most 80 KiB.

Without a current answer the login gets 503, because a thief who can block a URL would otherwise pass. An answer older than the cached one is refused, as is a delta CRL or one for other certificates. `x/crypto/ocsp` accepts a response from any certificate of the issuer, including the revoked one, so the gateway checks the signer's key usage itself.

**Tests.** `login.TestCertificateLoginFollowsTheStatusOfItsIssuer`, `TestRevokedIntermediateEndsItsCertificates`, `TestUnusableStatusAdmitsNoCertificate`.

**Cost.** Gateways must reach those URLs, and a login waits for a fetch once in 5 minutes. Tokens from before a revocation last until `role revoke-tokens` or their maximum TTL. A restarted gateway accepts a replayed list until that list expires.
