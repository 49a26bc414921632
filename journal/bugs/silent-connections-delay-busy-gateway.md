# Silent connections delayed the new connections of a busy gateway

**Found by** a model tester, as the remainder of [an earlier find](handshake-window-limits-new-connections.md). Beside 64 writers, one host opened 500 connections a second that sent nothing, and 15 of 48 health checks timed out. `WRITERS=64 RATE=500 MODE=silent` selects that case of [the script](../_scripts/finds/handshake-window-limits-new-connections/run.sh).

**Cause.** On a busy gateway a connection counts in the [handshake window](../connection-storms.md) for up to 40 ms, which leaves 100 a second for each processor. A caller that lacks CPU time is silent too, and its dials must count.

**Fix.** The two differ in the end: a starved caller does send its ClientHello. While over two thirds of the connections send none within 500 ms, one without a ClientHello counts for 4 ms. That stops while callers time out, and for 5 s after any late ClientHello. The limit of 40 ms stays for everything else, so the start of a storm is unchanged.

**What failed.** The first version had no rule for late ClientHellos. In a storm it then fed itself, because faster accepts make a starved caller later still: an instrumented build discounted 26, 1,018 and 1,155 connections in three runs.

**Result.** The script failed 0, 0 and 1 of 48 checks, against 17 at 32ddcf31 in one run. In storms, the instrumented final version discounted no connection in three runs. Those had 40 nodes on 2 vCPUs of a busy machine, and the generator on 1, with `bench --http --unbounded-dials --timeout 2s` for 10 s from a cold start:

|Reads served, %|1,500 a second|3,000 a second|
|-|-|-|
|32ddcf31|86, 88, 99.9|37, 23, 36|
|With the fix; a linter ran on the same cores during the first run|13, 99.98, 97|2, 26, 42|

**Tests.** `gateway.TestSilentConnectionsDoNotDelayTheOthersOfABusyGateway`, `TestCallersThatLackCPUTimeKeepTheLowRate`, `TestCallerThatStallsAgainKeepsTheLowRate`.

**Bound.** Connections that send a ClientHello and never answer, or one late ClientHello in 5 s, are what a starved caller sends, so they still leave 100 a second for each processor. Only a limit for each address, in a firewall or load balancer, separates them.
