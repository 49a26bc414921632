# A start of the whole cluster connected every node to every other

**Found by** the model that rehearsed the full-size run: with 120 nodes, each kept 410 sockets instead of about 50, and the bootstrap took 28 to 102 s on 4 cores.

**Cause,** by reading. A node needs the revoked keys before it ships a log. It asked one group after another while its peers were not yet up, and a pool keeps every link.

**Fix.** A node asks its own group and three others.

**Cost.** A node ships no log while none of those four has 5 members that answer.

**Test.** `revocation.TestNodeAsksOnlyFourGroups`.
