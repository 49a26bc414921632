# A displaced put without items blocked its path

**Found by** a model tester, in the [fix that keeps a displaced proposal](bug-recovery-spreads-proposal-without-items.md). Only site 1 accepted an interrupted put E, and sites 2 and 3 copied it. A put L paused after its stores. Sites 1 to 3 returned one at a time from snapshots that preceded E, only site 0 accepted L, and site 2 restarted. With all nodes up, `get` of the acknowledged version exited with 4 permanently. If site 3 restarted too, E committed without its items.

**Cause.** The copy of L moved E to `Displaced`, which had no mark, so E counted as a vote of site 2. A ballot excluded the promises of site 0 for L and those of site 2 for E, which left no write quorum.

**Tests.** `register.TestDisplacedPutWithoutItemsBlocksItsPath` is expected to fail. The script is `_scripts/finds/displaced-put-without-items-blocks-path`.
