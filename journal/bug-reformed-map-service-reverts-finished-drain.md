# An emptied map service let an old directory revert a drain

**Found by** a model tester. While no node ran, ten calls of `map set-address` derived version 10 from version 0. The nodes then replaced version 5 by it, and removed groups owned their key ranges again.

**Cause.** With an empty service, a session asked the nodes for their map, but ignored every failure. Nodes checked no ancestry.

**Fix.** With an empty service, a session needs answers from 7 members of a group in half of the sites, and refuses while two members of a group have a later map that it cannot adopt. Every process also refuses a map that restores a removed group, or that contradicts its own about a move up to its own version.

**Rejected.** A majority of the nodes would block the new addresses that the loss of two of four sites needs. Failing a publication that no node received would be wrong for `set-address`: the version is stored, and the moved node brings it in its map file.

**Limit.** Maps carry no hash chain. If the service is lost, and every node with the latest version is unreachable while half of the sites answer, two maps can still get one version. That is open: `mapsync.TestTwoMapsWithOneVersionStayUndetected` is expected to fail. It shows that nodes do not notice the fork; that a session creates it is from reading.

**Cost.** The first change after the service was formed needs half of the sites, and waits up to 10 s for silent nodes.

**Tests.** `integration.TestOperatorWithoutRoutesChangesNoMap` and `placement.TestSuccessorRevertsNoRemovalOrMove`.
