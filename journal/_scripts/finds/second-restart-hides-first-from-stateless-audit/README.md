# A second restart hides the first from an audit without a state

**Class:** false verdict. **Promises:** B3, S15. At fb56da7 and its parent.

**Trigger.** Site 0 is killed and its logs are shipped. With the collector down, it restarts before T, and again after T. The other four sites ship. `audit --until T` runs on a copy of the logs.

**Expected.** A gap: the other logs show that site 0 ran before T.

**Actual.** All claims proved until T without its logs, also with puts (`PUT_COUNT=10`).

**Cause (by reading).** `checkAnnouncedLives` returns the latest unlogged life, so internal/audit/laterlife.go:126 returns at `activeAt > a.until`. `findUnpromisedEpoch` also returns the latest evidence. `audit conclude` is untested.

**Repeated.** 3 of 3 with both commits, one with puts; `CONTROL=1` reports the gap.
