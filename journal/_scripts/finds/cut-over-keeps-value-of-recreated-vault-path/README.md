# The cut-over keeps a value that Vault has purged

Security, false success (O6). **Trigger:** between the two passes, without `--keep-versions`, Vault purges a path and gets two puts, or deletes a version and then evicts it. **Expected:** `--mirror-deletions` soft-deletes the copy. **Actual:** exit code 0, and the gateway serves it as version 1. **Cause:** `listSurplusVersions` (internal/admin/migrate/decision.go) needs a removed version in Vault's metadata, which shows neither case. **Repeats:** 2 of 2 at 4d7b6474, and 5 of 261 random histories; the control passes.
