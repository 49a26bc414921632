# A slow group's handoff causes an avoidable third stripe in a region

**Class:** lost data (model-labelled); a regression of 26926ee. **Promises:** S3; docs/repair.md: "With 3 sites outside each region, one failed site never causes this".

**Trigger:** regions `aaabbc`. A site of `a` is slow, and site `c` fails during puts. Region `a` is lost before `c` returns.

**Expected:** the failed group's stripe goes to `b`, and 8 shares survive.

**Actual:** it goes to `a`, and the slow group's stripe returns there. 4 shares survive.

**Cause:** the slow group has handed off to the free site of `b`. `hasReachableGroupWithinLimit` (`internal/register/dispersal.go:208`) counts that optional attempt, so `b` seems full, and `handOffFailedStripes` exceeds the limit. Only puts that start before the failure is detected are affected.

**Smallest fix:** ignore optional attempts in that function, so that the write is retried. `fix.patch` has that and a regression test; `test.patch` is the expected-to-fail alternative.
