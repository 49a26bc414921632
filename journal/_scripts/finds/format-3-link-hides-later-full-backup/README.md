# A link of format 3 hides a later full backup

Wrong answer (O3, O16). **Trigger:** a chain of release 9494dd22, the upgrade, a put, a full backup, a wipe, an increment of the old chain, a restore of all. **Expected:** the value of the full backup. **Actual:** the older value, with exit code 0. **Cause:** `startsAfter` (internal/admin/migrate/chain_order.go) is false if either file has format 3. **Repeats:** 2 of 2 at 4d7b6474; the control passes. The same remains if both chains have format 3.
