# A liar stalls commands and exhausts resources (partly open)

**Found.** A model reviewer found it by reading the code; see [lying-nodes.md](lying-nodes.md). The test shows a scan that continues after a million empty pages. The exhaustion of memory and of the log disk was not reproduced.

**Cause.** Nothing bounds the work that one peer causes. A scan accepts any page that advances by one position, and a node's limits on background requests and its message log are shared by all peers.

**Fixed.** A scan gives a node 4,096 pages, plus 256 for each key range that it has passed (`keyscan.TestLyingNodeCannotProlongAScanWithEmptyPages`). One node gets 128 background requests and 32 MiB, and all other groups together half of the total (`node.TestLyingNodesCannotOccupyAllBackgroundRequests`).

**Cost.** An honest node whose disk reads under about 20 records a second fails its scan. A node's requests beyond its share fail and are retried.

**Open.** A liar that paces its pages still prolongs a scan, by up to 266,000 calls: `keyscan.TestLyingNodeProlongsAScanWithinItsPageLimit`, expected to fail. Only a comparison with the other members can tell it from a slow disk. The rate at which a peer adds to a message log is not limited; that was neither reproduced nor attempted. Each receipt must be logged for the audit, so a limit has to stop reading from the connection.
