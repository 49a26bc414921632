# A new disk was reported as restored from an earlier copy

**Found by** the model that rehearsed the full-size run, in the log of a replacement whose group was recovering.

**Cause.** An empty disk lacks the counter that its predecessor announced, as a restored one does. It vouches for no write anyway, so only the warning was false.

**Fix.** Only a complete disk records and logs that proof.

**Test.** `catchup.TestNewDiskIsNotReportedAsRestored`.
