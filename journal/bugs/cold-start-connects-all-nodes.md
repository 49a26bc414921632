# A start of the whole cluster connects each node to most others (open)

**Found by** the model that rehearsed the full-size run: with 120 nodes, each kept 410 sockets, and the bootstrap took 28 to 102 s on 4 cores. With 600 nodes it took 4 s, and each still had about 1,200 sockets 42 minutes later, against about 450 on a replacement. Those two counts are a machine's, less an estimate for its tunnel.

**First cause,** by reading. A node needs the revoked keys before it ships a log. It asked one group after another while its peers were not yet up. Since d512ea35 it asks its own group and three others (`revocation.TestNodeAsksOnlyFourGroups`), at the cost that it ships no log while none of those has 5 members that answer. That left 368 of the 410 sockets, so it was not the main cause.

**Second cause,** in part. In a test, a node has connections to 17 of 50 nodes, and after a restart of all to all 50. A pool closes only its idle background connections. By reading, the catch-up of the signed set asks all nodes while the own group has no current member, at the priority of a client. But with those calls in the background the count stayed 50, so another caller does the same.

**Effect.** None was seen at 600 nodes. The sockets of a node grow with the cluster, and a server accepts 16,384.

**State.** Not fixed. `integration.TestColdStartConnectsANodeToMostOthers` is expected to fail.
