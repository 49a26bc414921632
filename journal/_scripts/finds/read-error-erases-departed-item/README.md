# A brief read error erases a former holder's item without confirmation

**Class:** LOSS (erasure without proof). **Promises:** R12; docs/storage.md, "Read error: no byte is erased".

**Trigger:** a handoff ends, and the primary site dies before it confirms the copies. Reads of the former holders' earlier segments fail with EIO for 20 s. Their latest register records stay readable.

**Expected:** they keep their 7 items.

**Actual:** 0 to 4 remain. The script shows the erasure, not a lost secret.

**Cause:** `describeItem` (`internal/repair/copies.go:52`) reports an unreadable item as absent. `createDepartureTasks` (`departures.go:75`) then permits the erasure, which `eraseWrite` retries until the item is readable and deletes it.

**Repeated:** 5 of 6 runs at cd656d6; one with a 0.35 s delay kept 7, for an unknown reason. A seventh missed the kill's time window and exited with 2. Run it 5 times. Control: 7 remain. 669c360 has the bug too.

**Elsewhere (read only):** the same line releases a previous version's item that `MustVerifySuccessor` keeps, and items of moved stripes. Only `ErrNotFound` should end a departure without confirmation.
