# A CRL of version 1 refused every certificate login

**Found by** a model tester, with `openssl ca -gencrl`. No release has the bug.

**Cause.** `x509.ParseRevocationList` reads only version 2. RFC 5280 requires both of a verifier.

**Fix.** The gateway uses the deprecated `ParseDERCRL`, which reads both, and checks the issuer's key usage itself.

**Test.** `login.TestListOfVersion1AdmitsOnlyTheCertificatesThatItOmits`.
