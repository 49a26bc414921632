# A late client log proves a leak of a dropped write

**Class:** false verdict over a real violation. **Promises:** S15, B3. Related to K26.

**Trigger:** a gateway's log is offline and declared lost. A spare receives an item of its write, which is overwritten and dropped. All stores are restored, keeping message logs and `epoch.state`. A second repair gives that spare another item. The gateway's log arrives.

**Expected:** NOT PROVED. Without the overwrite, `one_slot_per_node` is `violated`.

**Actual:** `audit` exits with 0, without a gap.

**Cause:** `hasOrigin` (`internal/audit/settle.go:136`) accepts the old sends for a record that lacks the dropped holders. `checkContinuation` covers only later batches.

**bd9530d widened it.** In a unit comparison, 3ca00ba has the false proof only if the log arrives within the margin and some item has no recovered receipt. Otherwise it reports `violated`; now all 4 cases with recovered receipts are PROVED.

**Repeated:** 2 of 2 at b2d49e9 with `LOG_DELAY=0`; the control passes with 7 violations. The script was not run on 3ca00ba.

**Test:** `TestLateClientLogProvesMaterialOfADroppedWrite` in `test.patch`, a case of the regression.
