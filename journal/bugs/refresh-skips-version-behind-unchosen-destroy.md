# `refresh --before` skipped a version behind a destroy that was never chosen

**Found by** a model tester. A gateway died after one site had accepted its destroys of version 1. `refresh` exited with 0, and left up to 7 of 100 secrets with old shares.

**Cause.** The dealer stopped at a path's last due version by the highest proposal. The ballot of its own refresh then omitted that proposal.

**Fix.** Only a committed state ends the loop. After a version of an unfinished proposal, the dealer locates again below it. `refresh PATH` had the same mistake for a version that is not due by its age: it reported `no_secret`, and now fails until the proposal is decided.

**Cost.** One more survey for a path with an unfinished write.

**Tests.** `TestPassRefreshesAVersionBehindAnUnchosenDestroy` and `TestUnchosenDestroyOfARecentPathIsNoSuccess`.
