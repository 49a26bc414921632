# Restored disks prove a life whose logs were declared lost

**Open. Found by** a model tester who checked bbbd10b, in 2 of 2 runs. Two stopped sites ran without shipping logs, and were declared lost. One was replaced, and the other started from a copy made at the stop. All claims were proved.

**Cause.** A restored node links its chain to the stopped one. `listUnloggedPeriods` and `checkChainEnd` take the link to exclude a life in between, although a loss statement lies there.

**No fix was tried.** A loss statement between two linked chains should make that time an unlogged period. Without a statement, no log can show the life.

**Test.** `audit.TestRestoredDisksProveADeclaredLostLife` is expected to fail.
