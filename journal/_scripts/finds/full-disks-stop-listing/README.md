# Full disks stop listings and backups

**Class:** availability. **Promises:** D12, O1, O2. D14 documents only the reload.

**Trigger:** with 16,600 paths, a growing file keeps the nodes' disks full. Each node's next index merge needs a file.

**Expected:** `list` and `export` work while every read does.

**Actual (65e2c59):** `list` and `export --skip-unreadable` exit with 4, "path index is not loaded", and no backup is saved. Each reload fails again. It heals 30 s after space returns. The control passes.

**Cause:** a run above 256 KiB must go to a file (`pathindex/run.go`, `writeData`). ENOSPC ends `Index.Run`, which also discards the intact runs (`pathindex/index.go`, `resetIndex`).

**Smallest fix:** if only the output of `mergeRuns` fails, repeat the merge with `newRunWriter("")`, in memory. That costs up to 101 MiB on a full node, and changes `TestUnwritableDirectoryEndsTheLoad`.

**Elsewhere (by reading):** unshipped message logs fill all disks at a similar time. If secrets fill them, the 256 MiB reserve covers the merge only for paths with up to about 100 unshared bytes.
