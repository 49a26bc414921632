# A second replacement postponed the 7-day refresh

**Found by** a model tester, at 9494dd22.

**Symptom.** A member was replaced on days 0 and 6. On day 12, 168 of 300 secrets still had an item on the first disk.

**Cause.** The age of a retirement was that of the member's latest one, but a write is exposed by the first after its deal.

**Fix.** Each observer keeps up to 16 retirements of each member, in a record of its own, and reports the latest that is over 7 days old (`ExpiredAt`). A write from before that time is due. Two observers suffice for it, because replaced ones lack the history and a high value only hastens a refresh. The existing record is unchanged.

**Test.** `retirement.TestObserver` ("a second replacement leaves the age of the first"), `TestTwoObserversDateAnExpiredRetirement`, and two cases of the exposure test.
