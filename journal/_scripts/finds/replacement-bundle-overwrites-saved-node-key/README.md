# A replacement's bundle overwrites the node key that `install-host` saves

**Class:** lost key; regression of 2c2cb1a. No live secret is lost. **Promises:** O8, O21.

**Trigger:** rotate a node key on its host. Run `node replace`, and `install-host` on the same host with a new disk.

**Expected:** `NAME.nodekey.previous` on the host has the rotated key, so `recover` opens the old disk.

**Actual:** it has the key from before the rotation. Only the operator's backup of the rotated key opens the disk.

**Cause:** `internal/provision/bundle.go:150` writes `.previous` into the bundle at every replacement. `deploy/install-host:92` copies it over the file that it has just saved.

**Elsewhere:** the old machine's node key thus also reaches each new machine at that address, and survives its deletion from `keys/retired/`. By reading, `pruneBundles` never removes it.

**Suggested fix:** save the key below `keys/retired/`, and exclude `*.previous` in `install-host`.

**Repeats:** PENDING
