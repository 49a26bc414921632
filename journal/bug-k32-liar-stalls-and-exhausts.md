# A liar stalls commands and exhausts resources

**Found.** A model reviewer found it by reading the code; see [lying-nodes.md](lying-nodes.md). The test shows a scan that continues after a million empty pages. The exhaustion of memory and of the log disk was not reproduced.

**Cause.** Nothing bounds the work that one peer causes. A scan accepts any page that advances by one position, and a node's limits on background requests and its message log are shared by all peers.

**Open.** No fix was built. Expected to fail: `keyscan.TestLyingNodeProlongsAScanWithEmptyPages`.
