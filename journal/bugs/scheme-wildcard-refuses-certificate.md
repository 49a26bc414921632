# The subject `spiffe:*` matched no SPIFFE ID

**Found by** a model tester of [the fix for name constraints](certificate-login-ignores-name-constraints.md), which caused it. No release has it. A role with that subject answered 403 to a certificate that release 9494dd22 accepts.

**Cause.** A pattern without `://` matched only URIs without a host, so that no wildcard could cross the end of one.

**Fix.** `SCHEME:*` names no host, so it matches every URI of its scheme.

**Repeats.** The script showed the bug in 2 of 2 runs, and passes 3 of 3.

**Test.** Three more cases in `login.TestCertificateLoginStaysWithinNameConstraints`.
