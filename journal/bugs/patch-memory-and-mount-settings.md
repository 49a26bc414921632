# A waiting patch kept three copies of its body, and missed a new `cas_required` of the mount

**Found by** model testers. 900 concurrent patches of 469 KB took a gateway to 2.5 GB; the second is from reading.

**Cause.** While a patch waited for its path, the request buffer, the parsed member and the compacted data all stayed referenced until they were zeroed at its end. And a patch read the mount's settings only at the start of an attempt, whose condition covers only the path.

**Fix.** The first two copies are zeroed and dropped before the wait. The mount is checked again just before the proposal, as for a put.

**Tests.** `gateway.TestWaitingPatchKeepsOneCopyOfItsBody`, `TestPatchFollowsAConcurrentChangeOfTheMount`. The process size was not measured again.
