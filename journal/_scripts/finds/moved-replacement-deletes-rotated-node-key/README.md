# `node replace --inventory` deletes a node key that was rotated in a bundle

**Class:** lost key; a case that 2c2cb1a omits. No live secret is lost. **Promises:** O8; replace-node.md: "The old node key moves to `keys/retired/`".

**Trigger:** a node runs from its bundle, and rotates its key. Replace it at another host.

**Expected:** a retained key opens the old disk.

**Actual:** `keys/retired/` has the key from before the rotation, and the rotated key is deleted. Only the operator's backup of it opens the disk.

**Cause:** `internal/provision/prune.go:65` removes the bundle's node key without comparing it. `replace.go:48` retires only the cluster directory's copy. `install-host` keeps the keys of a removed node.

**Elsewhere:** by reading, `init` after `rebalance --lost-group` or `--lost-site` deletes the rotated keys of all their nodes.

**Repeats:** PENDING
