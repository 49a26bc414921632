Class: security, and availability. Promises: guide/access.md#logins. Needs `vault` and `openssl`. The script shows two bugs of e944c730.

1. A Vault PKI has `auto_rebuild` (or `disable`) in `config/crl`, and revokes a certificate. Expected: 403. Actual: 200. `checkCertificate` in internal/gateway/login/status.go stops at the CRL, and never asks the OCSP responder.
2. `openssl ocsp` signs with an intermediate, and embeds its certificate. Expected: 200. Actual: 503. `parseResponse` in statussource.go passes the issuer to a library that requires it to have signed the embedded certificate.

Repeats: 1 run on real programs, 1 control; both are deterministic in the unit tests. Both are fixed.
