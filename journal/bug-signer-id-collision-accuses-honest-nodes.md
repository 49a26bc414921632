# Colliding signer IDs accuse honest nodes

**Found.** A model tester issued about 10,000 certificates, wrote with two that had one signer ID, and restarted sites. `status` then named honest nodes as confirmed liars.

**Cause.** The ID was the first 8 bytes of the authority's DER signature, of which only 23 or 31 bits are random. A node keeps one certificate for each ID, and sent it with the other client's proposals.

**Open.** Expected to fail: `signing.TestEqualSignaturePrefixesGiveDistinctSignerIDs`.
