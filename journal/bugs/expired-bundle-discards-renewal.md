# An expired bundle discarded the host's valid renewal

**Found by** a model tester, by reading. A unit test then confirmed it.

**Symptom.** The certificate in a bundle was renewed by the authority, but installed only after its expiry. The server then refused to start, although its own renewal was valid.

**Cause.** Any other certificate in `certificate_file` ended the renewals of the previous one.

**Fix.** An expired, renewable certificate keeps a valid renewal with its identity and key. It grants nothing that the holder could not have renewed.

**Cost.** None.

**Test.** `identity.TestExpiredBundleKeepsTheRenewalOfItsKey`.
