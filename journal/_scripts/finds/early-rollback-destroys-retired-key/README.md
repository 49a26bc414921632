# A rollback within 10 minutes of a replacement is not noticed

Lost data (the last source of `recover`; O12). **Trigger:** a node is replaced, and within 10 minutes the other nodes return to snapshots from before that. On day 10, `node wait` follows another replacement. **Expected:** the key stays: the group "returned to snapshots from before the replacement". **Actual:** it is destroyed. **Cause:** `addState` (internal/admin/keyadmin/disk_losses.go) needs `RetiredAt > DiskCreatedAt + maxObservationDelay`. **Proposed fix:** a rollback is also a `RetiredAt` that has risen since the last survey for the same incarnation and disk; the runbook's `node wait` has made that survey. **Repeats:** 2 of 2 at 5c76c857; the control, with the rollback a day later, passes.
