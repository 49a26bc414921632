# Collapse under overload (reproduced; open where gateways lack CPU time)

**Found** in the [overload measurements](../overload.md), at 8 times the capacity on 3 cores. It is a bug if it outlasts the load.

**Attempt.** In 10 simulated clusters, 30 closed-loop writers shared one path for 15 s, while syncs took up to 2 s and half of all messages were delayed by up to 4 s. No put succeeded. A put sent when the load and the delays ended succeeded in all 10, in 1.2 to 2.6 s.

**Limits.** The simulation has no CPU limit, TLS handshakes or HTTP gateway, so its delays do not grow with the load. This shows no lasting collapse of the protocol, and does not refute one of the processes. No test shows the bug.

**Later** it was reproduced with real processes, and outlasted the load. See [load shedding](../load-shedding.md#still-open).

**Callers that dial without bound** collapsed at any overload, as a review by a model found: each late answer cost a handshake, and each closed dial failed a request. [A window of handshakes](../connection-storms.md) and [windows for reads and writes](../admission-windows.md) end that where the caller has CPU time and [enough descriptors](../connection-storms.md#ignored-dials-use-up-the-callers-descriptors). `gateway.TestStandingQueueIgnoresFurtherDialsUntilItIsServed` and `admission.TestOverloadRefusesOnlyWritesAndGivesThemWhatReadsLeave` show the rules. The first of those entries lists what is still open.

**A longer route.** A model tester added 300 ms to a gateway's packets at 200 requests a second ([script](../_scripts/finds/longer-route-refuses-writes/run.sh)). 285 of 380 writes of the next 6 s were refused for overload, and none later. 6e39494b refused reads too. Probably the base round trip follows the route too slowly, so that the difference counts as congestion. `integration.TestLongerRouteRefusesTheWritesOfAnIdleCluster` shows it on virtual time, where nothing queues: 238 of 300 puts were refused, and none of a client that connected over the longer route. It takes concurrent reads, because only a quarter of the delay of writes counts.
