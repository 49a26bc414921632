# An OCSP response that an intermediate had signed was refused

**Found by** a model tester of [the check of revocations](certificate-login-ignores-revocation.md). With `openssl ocsp` and the key of an intermediate, a valid certificate got 503. With `-resp_no_certs` it logged in.

**Cause.** The response embeds its signer's certificate. `x/crypto/ocsp` requires that the issuer has signed that certificate, which holds for a root and for a delegated responder, but not for the intermediate itself.

**Fix.** The gateway checks the signer itself: the key of the issuer, or an unexpired responder that the issuer has certified.

**Test.** `login.TestSignersOfOCSPResponses`.
