# Restarts erase the gap of an unlinked stop

**Open. Found by** a model tester who checked bbbd10b and ca8d797, in one run and a unit test. One site was declared stopped, and another had sealed its logs. Both ran without shipping and were replaced. After two restarts of 4 nodes, `secrecy` changed from `gap` to `reconstructed`. The verdict stayed NOT PROVED.

**Cause.** `checkUnlinkedStops` marks only the stopped chains, although its finding also depends on the sealed ones, which `retireLives` drops.

**No fix was tried.** The finding should be saved when any chain on which it depends is dropped.

**Test.** `audit.TestRestartsEraseTheGapOfAnUnlinkedStop` is expected to fail.
