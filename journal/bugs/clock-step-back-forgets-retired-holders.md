# A clock that stepped back made a site forget its retired holders

**Found by** a model tester, at 9494dd22.

**Symptom.** A site's clock was an hour slow for 3 s. `keys node prune` then destroyed keys whose disks held current writes, and those holders counted toward no refresh.

**Cause.** Each observer lowered the saved time of a retirement to its present, to correct a fast clock. It cannot tell which of two readings is wrong.

**Fix.** An observer never lowers a time. A worker that sees one over 10 minutes ahead dates it by its own first sight, in memory. `keys node prune` uses the time as it is, which keeps a key longer. A clock that is slow at the retirement itself still dates it too early.

**Test.** `retirement.TestObserver` ("a clock that steps back lowers no time") and `TestRetirementsFarAheadOfTheWorkersClockCountAtOnce`.
