# `certificate renew --ttl` ended the self-renewal of HTTPS certificates

**Found by** a model tester, at 9494dd22.

**Symptom.** After a renewal for one year, `init` deleted all successors without a word.

**Cause.** Successors needed exactly the default lifetime.

**Fix.** They follow the certificate's own lifetime. Below 90 days they would number hundreds for each server, so `init` names such a certificate, and any other without a successor.

**Test.** `provision.TestHTTPSCertificateWithAnotherLifetimeHasSuccessorsOrIsNamed`.
