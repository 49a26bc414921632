# Two copies of the cluster directory issue one group twice (open)

**Found by** a model, by reading. Each copy adds another group, and both get valid certificates for the same 10 node identities.

**Cause.** `init` takes the next index from its own map file, and contacts no host. By reading, `rebalance` refuses to publish the second group, but its certificates stay valid.

**No fix was attempted.** It needs a reservation of the index in the map service before certificates are issued.

**Test,** expected to fail: `provision.TestCopiesOfTheClusterDirectoryIssueOneNodeIdentityTwice`.
