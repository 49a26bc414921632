# One future-dated CRL hides later revocations

- **Class:** security. **Promise:** "A certificate that any answer lists gets 403", within 5 minutes (`docs/guide/access.md#logins`).
- **Trigger:** an issuer publishes one CRL whose `thisUpdate` is 2 hours ahead, as under a wrong clock. It then revokes a certificate, and publishes a correctly dated CRL with a higher number.
- **Expected:** 403 after 5 minutes.
- **Actual:** the revoked certificate gets a token after 305 s. The gateway logs that the new CRL "precedes an earlier one". By reading, that lasts an hour; all logins of that issuer then get 503 until a CRL passes the future date, or the gateway restarts.
- **Cause:** `refreshState` (`internal/gateway/login/status.go`) accepts any future `thisUpdate`, and discards each answer with an earlier one, including its revocations.
- **Possible fix:** cap the stored `thisUpdate` at the time of the fetch, or refuse a future answer.
- **Repeats:** 2 of 2, taking 5.5 minutes each. A correctly dated issuer in the first run got 403; `CONTROL=1` itself was not run.
- **Elsewhere, by reading:** OCSP responses take the same path.
