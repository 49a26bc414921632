# A lost put that its own batch had evicted was settled as saved

**Fixed. Found by** a model reviewer, by reading. A test on the records then reproduced it; it was not shown on processes.

**Symptom.** One ballot applied two puts under a version limit of 1, and three sites lost the items of both. The second stayed indeterminate. The first was reported as saved, although only the version below it was readable.

**Cause.** `verifyRepeatedPuts` checked only a put that the state still retains.

**Fix.** An unproven put that the state lacks is saved only if the latest write is verified. Once a later put has succeeded, or a client has destroyed the latest version, it counts as saved and overwritten, as it would without the loss.

**Test.** `register.TestPutThatItsBatchEvictedIsSettledOnlyWithTheItemsOfTheBatch`.

**Cost.** One round trip to the holders if such a put is repeated before the next ballot has proven it.
