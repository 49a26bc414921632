# A put returned custom metadata to a write-only token

**Found by** a model tester, as a lead.

**Cause.** The answer to a put copied the path's custom metadata, as Vault's does, whatever the token's rights.

**Fix.** It is `null` without the right `read`.

**Test.** `gateway.TestPutReturnsCustomMetadataOnlyToAReader`.

**Cost.** None.
