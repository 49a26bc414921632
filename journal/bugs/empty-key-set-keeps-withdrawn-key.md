# An empty key set kept a withdrawn JWT key valid

**Found by** a model tester: a login succeeded 305 s after the issuer had published `{"keys":[]}`. A model that reviewed the design found the three leads below.

**Cause.** A set without a usable key counted as a failed fetch, which has an hour of grace.

**Fix.** Each JSON object with `keys` replaces the cached keys; private and unsupported keys in it are skipped. An operator's file must still hold a usable key and no private one. The leads:

- A flaw in `x5c` or `x5t` made go-jose drop the key. Those fields are now removed first.
- Each certificate of a PEM chain became a signer. One that has issued another of the file no longer does.
- A valid new key got 403 within 10 s of a fetch. It now gets 503. Waiting for the next fetch was rejected, because it would hold each anonymous request for 10 s.

**Test.** `login.TestKeySetWithoutAUsableKeyWithdrawsTheCachedOnes`, `TestFlawInAnOptionalFieldDropsNoKey`, `TestAuthorityOfACertificateChainSignsNoJWT`, `TestFetchedKeysFollowTheirIssuer`.

**Cost.** The 503 tells an anonymous caller that a role with a key URL has that name, as a failed fetch already did.
