# A test of reused masks failed once in 256 runs

**Found by** CI, once.

**Symptom.** `TestTermIsComparedWithSettledSums` expected a violation for another payload, and got a proof.

**Cause.** The state keeps 8 bits of the digest of each of 8 terms, and the original payload differs between runs. The audit is documented to find a systematic defect, not each single reuse.

**Fix.** The test selects a payload whose digest differs in those bits. Its assertion is unchanged.

**Second reader.** A model tester found it as strict as before. With 8 helpers the kept bits are exactly `Digest[0]`, and the payload is the previous one unless that collides. With `containsTerm` patched to accept every term, the case fails.

**Test.** `audit.TestTermIsComparedWithSettledSums`.
