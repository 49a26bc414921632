# `audit declare --stopped` did not reach the collectors

**Found by** a model reviewer, by reading, and in the rehearsal of the full-size run: five members whose logs were shipped and declared complete still left a gap.

**Cause.** The command shipped only statements of losses, and exited with 0.

**Fix.** It ships both kinds.

**Test.** `integration.TestStoppedStatementReachesTheCollector`.
