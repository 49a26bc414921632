# Steadily wrong clocks in two sites can hide a read from `access query`

**Open. Found by** a model, while it fixed [the case of stepped clocks](slow-region-clock-hides-read-from-access-query.md). Shown on the real log writer, not on processes.

**Symptom.** The clocks of the 8 nodes of a read are 90 s slow for 10 minutes. A query for the true time of a read in their middle lists no reader and no gap.

**Cause.** Each node dates its shares by its own clock. The segments between the two steps are consistent, as are those of a clock that has drifted or was wrong from the start.

**Why it is open.** An extract of the read log holds no time from another clock. A fix needs one, such as the collector's time of receipt, and so a new format. Widening the period by the error lists the read.

**Test.** `accessquery.TestSteadilySlowClocksHideARead`, expected to fail.
