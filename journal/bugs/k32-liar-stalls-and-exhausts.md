# A liar stalls commands and exhausts resources (partly open)

**Found.** A model reviewer found it by reading the code; see [lying-nodes.md](../lying-nodes.md). The test shows a scan that continues after a million empty pages. The exhaustion of memory was not reproduced.

**Cause.** Nothing bounds the work that one peer causes. A scan accepts any page that advances by one position, and a node's limits on background requests and its message log are shared by all peers.

**Fixed.** A scan gives a node 4,096 pages, plus 256 for each key range that it has passed (`keyscan.TestLyingNodeCannotProlongAScanWithEmptyPages`). One node gets 128 background requests and 32 MiB, and all other groups together half of the total (`node.TestLyingNodesCannotOccupyAllBackgroundRequests`).

**Cost.** An honest node whose disk reads under about 20 records a second fails its scan. A node's requests beyond its share fail and are retried.

**Paced pages.** Within that limit a liar could still take 266,000 calls: in virtual time, 1,024 pages held a move for 13 hours and a refresh for 2.5. Only a comparison with the other members tells it from a slow disk. Once 7 members have finished, `rebalance` and `refresh` give the others 30 s plus 4 times that duration. Both need only 7 members, so a dropped one equals a dead one; `refresh` scans the group again without it, which is the cost. Tests: `rebalance.TestLyingNodeCannotProlongAPassWithPacedPages`, `refresh.TestLyingNodesCannotProlongAScanWithPacedPages` and `keyscan.TestScanDropsOnlyMembersFarSlowerThanSevenOthers`.

**False reports.** A false transit or entry ended `rebalance` at its stall timeout. Two witnesses had been rejected, because one honest node can be the only one with an undecided write. That write needs a ballot, though, not a wait. So each report still gets its ballot, and holds up the run only if two members of a group make it, or the ballot fails or confirms it. Other reports are followed for 6 s, and a node gets 256 fruitless ballots in a pass. The cost: in the first scan two members read each record, not one, and a liar adds about 13 s to each batch. Tests in `rebalance`: `TestFalseTransitsOfOneNodeDelayAMoveBriefly`, which expected the failure before, `TestInventedPathsOfOneNodeGetFewBallots` and `TestOneNodeCannotKeepARetainedVersionFromBeingPostponed`.

**A limit.** A drain waits for every member to report no items. A liar that claims some sends the same replies as an honest node that cannot erase, and removing that one would leave its items. The command names the node, and continues after its replacement.

**A false item in a return** was listed as keeping its stripe handed off until a put or a refresh. A change that requested a renewal for it was written, and dropped, because its cluster test also passed without it. Once the lies end, the deceived home refuses the genuine item, and the return uses a spare (`integration.TestHandoffEndsAfterAForgedItem`). While they continue, the liar would forge the item of each new write too.

**Open.** `rebuild` and a refresh need every home of a stripe, so dropping a slow one from the windows of `rebuild` would only fail the run for honest slow disks too. The rate at which a peer adds to a message log is not limited. Each receipt must be logged for the audit, so a limit has to stop reading from the connection.

All three are reproduced, each by a test that is expected to fail:

|Lie|Effect|Why it is not fixed|
|-|-|-|
|A helper's wrong terms|Each pass of `rebuild` orders the same sums for a wholly lost stripe, and stores nothing. The other 11 shares suffice once the liar is stopped|Omitting helpers in turn would weaken the check, which with 12 shares detects a whole wrong site|
|A home refuses its delta|`refresh` fails|A gateway's renewal restores that item on a spare. An operator may not see an item|
|Items that the receiver refuses|32,000 in one virtual second added 1.7 MB to its log, 100 times its rate under the design load. No disk was filled|See above|
