# Activity after `--until` hides a restart from a saved proof

**Class:** false verdict. **Promises:** B3, S15. Left by fb56da7; its parent has it too.

**Trigger.** As `saved-proof-ignores-late-restart-evidence`, but the sites run 25 s past T instead of 8 s. With `RESTART=1`, site 0 restarts again after T instead.

**Expected.** A gap, as with a new state.

**Actual.** Proved until T without the logs of site 0.

**Cause (by reading).** `activeAt` in internal/audit/laterlife.go:130 is the latest evidence (lines 49, 63, 107, and `laterRanAt` in announcedlives.go). The comparison needs the earliest.

**Repeated.** 2 of 2 for each variant, with both commits; `CONTROL=1` passes 1 of 1 at fb56da7.
