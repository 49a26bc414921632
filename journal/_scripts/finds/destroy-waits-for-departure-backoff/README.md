# A destroy waits for the backoff of a departure

**Class:** late erasure (V10).
**Trigger:** a site returns from a snapshot that precedes a refresh; 45 s later all secrets are destroyed.
**Expected:** the items are dropped after about 2 s.
**Actual:** 1,106 (1,162) items remain after 12 s, and go within about 32 s.
**Cause:** `TakeDepartures` (internal/storage/replica/departures.go) backs off, and only an attempt reads the record again.
**Repeats:** 2 of 2. Control: 0 items. With the fix: 0 items.
**Elsewhere (by reading):** an evicted version that awaits a lost successor is not ended by a destroy of only its number.
