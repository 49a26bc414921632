# Stepped clocks in two sites hid a read from `access query`

**Found by** a model tester at 06ac0273, on real processes.

**Symptom.** The clocks of two sites were 90 s slow for half a minute, and a client read from those two. A query for the true time listed no reader and no gap, for 1 of 24 paths.

**Cause.** A segment counted as covering all times between its ends, although its clock had stepped in between.

**Fix.** `readlog.ExtractSegment` sets the existing `HasOmission` if a block is dated over 1 s before, or over 30 s after, the previous one. Such a segment covers no time. No format changes.

|Option|Assessment, by reading|
|-|-|
|Compare the ends of consecutive segments in the query|It misses two steps within one segment, which the script has|
|Backward steps alone|It misses the 90 s that a correction skips, if that is in a later segment|
|Each forward step over 7 s|A stalled disk looks the same, so a loaded cluster would have gaps without a read|
|Distrust a chain from a backward step until the opposite one|After the correction of a fast clock, the gap would last until a restart|

**A restart.** The model tester of the fix restarted two sites with fast clocks. The time for which they had been stopped then seemed to last 90 s longer, and hid a read. That time is now covered only if neither adjacent segment has an omission (`TestReadAfterARestartWithAFastClockIsAGap`), whatever its cause.

**Cost.** A pause of two sites for over 30 s is a gap for its whole segment. Extracts that a collector has already written are not marked.

**Open.** [A steady error](steady-clock-error-hides-read-from-access-query.md) still hides a read.

**Test.** `accessquery.TestReadBetweenClockStepsIsAGap`.
