# A test of reused masks failed once in 256 runs

**Found by** CI, once.

**Symptom.** `TestTermIsComparedWithSettledSums` expected a violation for another payload, and got a proof.

**Cause.** The state keeps 8 bits of the digest of each of 8 terms, and the original payload differs between runs. The audit is documented to find a systematic defect, not each single reuse.

**Fix.** The test selects a payload whose digest differs in those bits. Its assertion is unchanged. No second reader has checked that.

**Test.** `audit.TestTermIsComparedWithSettledSums`.
