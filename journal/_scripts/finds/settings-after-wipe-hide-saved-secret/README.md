# Settings that are written after a wipe hide the saved secret

Lost data, false success (O3). **Trigger:** a wipe, a write of a path's metadata, the next increment, a restore. **Expected:** the secret, which nobody deleted. **Actual:** exit code 0, and the path is neither restored nor named. **Cause:** a path with only settings is saved as `deleted`, and `addRecord` (internal/admin/migrate/chain_source.go) takes the first record of a path as its state. **Repeats:** 2 of 2 at 4d7b6474; the control passes. The same record hides the report of a secret that only an older chain has.
