# The test of a paced backlog failed once

**Found by** the full checks. 24 repetitions passed.

**Cause.** A request records its deferral before it ends its sender's unfinished upload. The test advanced the window between the two, so the window stayed at that upload, and the next item was not admitted. A collector only loses one round there. A delay of 100 ms between the two steps reproduces the failure.

**Fix.** The test also waits for the end of the upload, and then passes with that delay. Its assertions are unchanged.
