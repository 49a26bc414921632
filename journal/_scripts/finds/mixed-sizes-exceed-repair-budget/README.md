# Repair exceeds its budget severalfold when secret sizes differ

**Class:** PROMISE. **Promises:** R3, B6.

**Trigger:** write 8,000 secrets of 256 B, then 400 of 60 KB. With `repair_bytes_per_second = 5000000`, kill one node.

**Expected:** no second exceeds 5.5 MB.

**Actual:** peaks of 9 to 22 MB in one second, by `repair_bytes_in_site` of `status`. With 4 KB secrets instead of 60 KB, the excess was 17% (one run, `LARGE_SIZE=4000 LARGE_COUNT=4000 SMALL_COUNT=6000 BUDGET=3000000`).

**Cause:** a step's key count and reservation come from the bytes per key of earlier steps (`internal/repair/stepsize.go:44`, `scheduler.go:228`). The excess is charged after it has moved. Keys are in disk order, so all owners reach the large secrets together, with steps sized for small ones. The target's pacer uses a past average too (`budget.go:112`), and helpers limit only each reply, to 4 MiB.

**Repeated:** 6 of 6 repairs in 2 runs. Control (all 256 B): at most 4.7 MB.

**Elsewhere (read only):** handoff returns are also charged afterwards (`returns.go`, `addDeficit`).
