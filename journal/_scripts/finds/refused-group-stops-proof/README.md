# A refused group's logs give a false `log_integrity` violation

**Class:** false verdict. **Promises:** B3, S19; docs/operations/grow.md: "nodes refuse the certificates of the other".

**Trigger:** two copies of the cluster directory each add a group with index 4. Both groups start, `rebalance` publishes one, and the operator stops the other. No fault.

**Expected:** proved. The refused group never received material.

**Actual:** the proof stalls, and within 100 s is `log_integrity (violated)` with 8 gaps. After a restart of the published group's nodes (`RESTART=1`), later periods are proved; the violation stays.

**Cause:** `appendFrames` (internal/collector/handler.go:95) checks only `HasGroup`, not `AcceptsCertificateName`. Once index 4 is published, it stores the refused nodes' chains in `logs/node-4-*`. The audit takes them for lives of the published nodes (`sortLives`, internal/audit/chain.go:161). 387d8f8 does not stop them, because they pull revoked keys from their own group. journal/bug-directory-copies-issue-one-group-twice.md has "Collectors do not check it"; the README's known issues do not.

**Repeats:** 2 of 2 at d74ae7f; a third, shorter run saw the stall. The control passes. Not run on the release.

**Elsewhere (not run):** a refused node with a higher incarnation locks the published one out of the collector (`storage.appendFrames`); `audit --logs` with such directories.
