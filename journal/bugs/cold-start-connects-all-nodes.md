# A start of the whole cluster connected each node to most others

**Found by** the model that rehearsed the full-size run: with 120 nodes, each kept 410 sockets, and the bootstrap took 28 to 102 s on 4 cores. With 600 nodes it took 4 s, and each still had about 1,200 sockets 42 minutes later, against about 450 on a replacement. Those two counts are a machine's, less an estimate for its tunnel.

**First cause,** by reading. A node needs the revoked keys before it ships a log. It asked one group after another while its peers were not yet up. Since d512ea35 it asks its own group and three others (`revocation.TestNodeAsksOnlyFourGroups`), at the cost that it ships no log while none of those has 5 members that answer. That left 368 of the 410 sockets, so it was not the main cause.

**Second cause,** in part. In a test, a node has connections to 17 of 50 nodes, and after a restart of all to all 50. A pool closes only its idle background connections. By reading, the catch-up of the signed set asks all nodes while the own group has no current member, at the priority of a client. But with those calls in the background the count stayed 50, so another caller does the same.

**Effect.** None was seen at 600 nodes. The sockets of a node grow with the cluster, and a server accepts 16,384.

**The other caller.** A trace of the dials between groups showed it: 720 came from the pull of the revoked keys, 259 from the signed set and 400 from the announcements of epochs. In a test with 5 groups, the 4 groups of that pull are nearly all nodes.

**Fix.** A node makes both kinds of call in the background unless it asks its own group (`Pool.GetOccasionalPriority`), so their connections close after a minute. A disputed order is still reviewed at the priority of a client, because a late refutation would let it take effect. In the test, a node keeps 18 peers, not 50. With 50 processes, one run each, the machine had 4,026 sockets 80 s after a restart, not 7,194. It was not measured at 600 nodes.

**Cost.** Those calls share a connection with the catch-up of records, so they can wait behind it. The query for rollbacks still connects every node to all others for a minute.

**Test.** `integration.TestColdStartLeavesANodeFewConnections`.
