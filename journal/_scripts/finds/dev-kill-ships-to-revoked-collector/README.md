# `dev kill` ships to a revoked collector if no node's disk has the order

**Class:** other, `dev` only, low severity. **Promise:** docs/certificates.md, "A revoked collector gets no log". Caused by f75c31e.

**Trigger.** A node with an unshipped tail is down while the collector is revoked. All 39 nodes that saved the order are wiped. `dev kill` runs again for the remaining node.

**Expected.** The collector receives nothing.

**Actual.** It receives the tail and the statement, although the 3 map servers still have `revoked-keys.pem`.

**Cause.** `loadSavedRevocations` (internal/devcluster/revocations.go:17) reads only the nodes' directories, and takes absent files as an empty list.

**Fix idea.** Also read the lists of the map servers, which `--wipe` keeps.

**Repeated.** 3 of 3. `CONTROL=1` and the parent d5fdace ship 0 bytes (1 run each).
