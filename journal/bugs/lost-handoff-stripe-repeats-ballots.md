# A lost handoff stripe repeats its ballot without a backoff (fixed)

**Found by** simulation seed 600006 at d4aaf7e6. A site that held handed-off stripes lost all its disks, and the records of those keys were never settled when the checker looked, once a second. No answer was wrong.

**Cause.** The owner of an undecodable handoff stripe runs an empty ballot, because the handoff may have ended without its knowledge. The repair queue passes the key to the queue of returns for that ballot, which passed it back with `addKey`. That resets the backoff, so each such stripe cost 2 ballots a second until a rebuild. The survival goal plays no part; the region seeds only hand off more stripes.

**Fix.** The return step requests an inspection instead, which keeps the backoff: one ballot in 4 s. `TestBallotsForAnUndecodableHandoffBackOff` counts them.
