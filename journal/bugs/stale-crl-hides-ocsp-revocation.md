# A CRL hid a revocation that the OCSP responder knew

**Found by** a model tester of [the check of revocations](certificate-login-ignores-revocation.md), with the PKI of Vault 2.0.1. With `auto_rebuild` or `disable` in `config/crl`, a revoked certificate logged in with 200. Without them it got 403.

**Cause.** The gateway stopped at the first source with a current answer, and tried the CRLs first. Under those settings Vault's CRL is valid, but lacks a new revocation.

**Fix.** The gateway asks all sources concurrently. Any answer that lists the certificate refuses it, and one current answer suffices to admit it. Asking OCSP first would only move the fault: its cached answer would hide a newer CRL for an hour.

A silent URL also held a login for 5 s in every 15 s, although another source had answered. A login with a current answer no longer waits for a source that has failed in the last 5 minutes.

**Tests.** `login.TestAnySourceRevokesACertificate`, `TestSilentSourceDelaysOnlyTheFirstLogin`.

**Cost.** Each gateway sends one OCSP request for each certificate that logs in within 5 minutes. A silent responder delays a certificate's first login by 5 s, and the CRL then decides alone.
