# `certificate revoke` can confirm the revocation of a silent node's key (open)

**Found by** a model, by reading the code.

**Symptom.** Without the cluster directory, it cannot recognize the key of a node of the first incarnation that does not answer. It only warns, and the key stays valid until the node is replaced.

**Cause.** The command learns the keys of nodes from handshakes, evidence and that directory. See [the fix for other nodes](node-key-revocation-reports-success.md).

**State.** Not fixed. The expected-to-fail test is `integration.TestKeyOfASilentNodeIsRevokedWithoutEffect`.
