# A failed `init` retires a gateway's name, and its configuration is dropped

Class: PROMISE. Promises: O21, D6. **Regression** of eed6f6b: 669c360 passes.

**Trigger.** The authority key is offline, as documented. The operator changes a gateway's host, and `init` fails for lack of that key. The operator restores the inventory.

**Expected.** `init` succeeds, and the gateway keeps its name, keys and edited configuration.

**Actual.** `init` now fails on the original inventory. With `--authority-key` it renames `gateway-0` to `gateway-0-2` with the default configuration: `delete_retention_seconds` falls from 90 days to 7. No run prints that `gateway-0` has left or should be revoked.

**Cause.** `assignNames` (`internal/provision/names.go:85`) saves `server-names.json` before any key or bundle is written. A name with files but no entry is retired permanently, and `RetiredNames` is lost with the failed run.

**Repeated** 3 of 3 on 4083898. The control (no failed run) passes. The script needs no running cluster.

**Elsewhere** (read only). A retry with the edited inventory also omits the revocation instruction, so the old host's key stays valid. Monitors and interrupted runs are affected equally.
