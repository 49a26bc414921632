# A retried `node replace` keeps the old node key in the bundle

**Class:** false success, minor; regression of 2c2cb1a. **Promises:** O16; replace-node.md: "a new certificate and node key".

**Trigger:** the node's certificate in its bundle is damaged. `node replace` revokes the machine, then fails with "restore its certificate". Copy `keys/NAME.pem` into the bundle, and repeat.

**Expected:** the bundle has the new node key.

**Actual:** exit code 0 with the revoked machine's node key, also after `init`. The cluster directory and its backups thus have a key that the new node does not use.

**Cause:** `internal/provision/bundle.go:143-148` infers a new incarnation from the certificates, although `WriteNodeBundle` knows of it. `keys/NAME.pem` is already the new certificate when the message appears.

**Elsewhere:** `updateNodeKey` takes any differing content for a rotated key. `init` exits with 0 and leaves an empty `.nodekey` in a bundle; the parent commit restores it (one run each).

**Repeats:** 3 of 3. `CONTROL=1` and the parent commit pass.
