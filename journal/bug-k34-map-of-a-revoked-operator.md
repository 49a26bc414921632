# Uninformed nodes spread the map of a revoked operator

**Found.** A model reviewer found it by reading the code; see [lying-nodes.md](lying-nodes.md). The test shows a node that knows the revocation and installs the map.

**Cause.** A map that 8 nodes in 2 sites hold counts as published before the revocation. Refusing it would strand a node that missed a true map of an operator who was revoked later.

**Open.** No fix was built. Expected to fail: `mapsync.TestUninformedNodesSpreadTheMapOfARevokedOperator`.
