# A damaged log of a client violated `matching`

**Found by** a model tester, once, after random file damage. A sweep of 72 flips, cuts and cleared tails reproduced it in 23, all in a client's log and without a saved state.

**Symptom.** The audit accused honest nodes of receiving material that nobody had sent.

**Cause.** A client's chains are not linked, so a lost header or end leaves no deficiency that could explain a receipt.

**Fix.** Such a receipt is a gap if a chain has no valid header, or if one of that client ends unsealed before it. The sweep then had no violation. A receipt that a closed log lacks is still one.

**Test.** `audit.TestClientLogWithoutItsHeaderOrEndIsAGapInMatching`.
