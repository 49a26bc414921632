# A gateway replaces its valid HTTPS certificate with an expired one, and stays ready

Class: PROMISE (minor; false health). Promises: A4 ("a damaged, expired or untrusted file is ignored"), O25. The documents state both only for the client certificate.

**Trigger.** Expired copies of a running gateway's two certificates replace the valid files, as after a rollback of its configuration.

**Expected.** It ignores both, and keeps serving.

**Actual.** It ignores the client certificate, but serves the expired HTTPS one. New connections fail verification (curl exit code 60), while `/readyz` answers 200 to a probe that does not verify.

**Cause.** internal/identity/https.go:27 adopts any certificate that matches the key, and a renewal keeps the key. internal/cli/gateway_readiness.go checks only the client certificate's expiry.

**Repeated.** 2 of 2. Control (copies that have not expired) passes.

**Elsewhere** (not run). Other callers of `LoadHTTPSCertificate`. An HTTPS certificate that expires in place also leaves `/readyz` at 200.
