# The revocation of a node's key reported success

**Found by** a model tester: `certificate revoke --public-key` printed "50 of 50 nodes confirmed", and the node kept serving.

**Cause.** Only a certificate file had its role checked, and no order affects a node.

**Fix.** The command first compares the keys with the certificates from its handshakes, from the nodes' evidence of replacements, and in the cluster directory. A node that refuses an order for its own key would not suffice, since a stolen machine is usually off. Without the cluster directory, the key of a first incarnation that does not answer stays unknown; the report names such nodes, and says that their keys stay valid.

**Test.** `integration.TestPublicKeyOfANodeIsNotRevoked`.

**Cost.** Up to 3 s before the delivery, only with `--public-key`.
