# A CRL of version 1 refuses every certificate login

- **Class:** availability; minor. **Promise:** certificate logins (`docs/guide/access.md#logins`), which name no such limit.
- **Trigger:** `openssl ca -gencrl` without `crlnumber` or CRL extensions publishes a valid CRL of version 1.
- **Expected:** 200 for a certificate that the CRL omits.
- **Actual:** 503. The gateway logs "x509: unsupported crl version". By reading, these logins worked before e944c730.
- **Cause:** `x509.ParseRevocationList` in `parseList` (`internal/gateway/login/statussource.go:82`) accepts only version 2.
- **Repeats:** 3 of 3. `CONTROL=1` adds `crlnumber`, and passes.
