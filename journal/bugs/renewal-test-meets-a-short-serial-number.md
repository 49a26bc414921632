# A test of renewed certificates failed in 4% of runs

**Found by** CI, once.

**Symptom.** `TestRenewalsContinueForYearsWithoutGrowing` expected one size among 10 renewals, and got two.

**Cause.** `crypto/x509` draws a serial number of 159 random bits. Its DER encoding is a byte shorter if the first 8 of them are zero, which is 1 certificate in 256.

**Fix.** The test subtracts `BitLen()/8` from each size (6e39494b).

**Second reader.** A model tester found it as strict as before. A positive DER integer has exactly `BitLen()/8 + 1` bytes, so the test ignores only the length of the serial number, which the product leaves to the library. With a renewal patched to grow by one byte each time, the test fails with 10 sizes.

**Test.** `identity.TestRenewalsContinueForYearsWithoutGrowing`.
