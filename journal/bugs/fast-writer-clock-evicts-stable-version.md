# A retry loop evicted the good version that a fast clock had written

**Found by** a model tester, at 9494dd22.

**Symptom.** A version that had been the latest for 63 s was erased by 5 puts, if its writer was an hour ahead and the limit had then been 1.

**Cause.** Under the limit 1 the register stored no time of the voters, and judged stability by `CreatedAt`.

**Fix.** Each version stores [the voters' time](../revision.md) of its put. One from an earlier release without any counts as stable.

**Test.** `register.TestStabilityIgnoresTheClockOfTheWriter`.
