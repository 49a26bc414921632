# A hot path forgets results before 3 s (open)

**Found by** a model tester, at 9494dd22.

**Symptom.** At 1,500 puts a second to one path, a gateway's pause of 2 s left 35 to 59 puts indeterminate, within 3 s of their request.

**Cause.** The register keeps at most 2,048 decisions, whatever their age. A retried command is then fenced, and its result is unknown.

**No fix was built.** The script needs about 8 cores, and 4 were free, so none of these could be measured:

|Option|Concern|
|-|-|
|Hold commands in the delegate while 2,048 results are recent|It caps a path at 683 commands a second. A decision has only its birth, so one from a fast clock must not count as recent. This is the most promising|
|Fence the new command instead of evicting|Each retry is born 1 s after the fence, which would then run away from the clocks|
|Keep 6,144 decisions|An accept with an origin would exceed the 256 KiB of a request, and the bound only moves|
|Keep 4 bytes of each evicted tag for 3 s, and delay the fence|A command that never applied could then still apply. But one that did stays indeterminate, and each ballot of a hot path grows|

**Test.** `register.TestHotPathForgetsAResultBeforeItsRetentionEnds`, expected to fail.
