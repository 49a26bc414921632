# `certificate revoke` confirmed the revocation of a silent node's key

**Found by** a model, by reading the code. Without the cluster directory, `--public-key` exited with 0 and a warning for the key of a silent node of the first incarnation, which stayed valid.

**Cause.** The command learns the keys of nodes from handshakes, evidence and that directory, and took a key that it did not find for another role's. See [the fix for other nodes](node-key-revocation-reports-success.md).

**Fix.** It exits with 0 only if it has the key's certificate, or the keys of all nodes. Otherwise it names the nodes and exits with 4. It delivers the order first: a refusal would let any dead node delay the revocation of a stolen client key.

**Test.** `integration.TestRevocationOfAKeyThatASilentNodeMayHaveIsNotConfirmed`.

**Cost.** At 30 deaths a day, `--public-key` without the directory often exits with 4 for a revocation that has taken effect.
