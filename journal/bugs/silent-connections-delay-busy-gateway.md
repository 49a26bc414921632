# Silent connections delay the new connections of a busy gateway (open)

**Found by** a model tester, as the remainder of [an earlier find](handshake-window-limits-new-connections.md). The [handshake window](../connection-storms.md) caused it.

**Symptom.** Beside 64 writers and no overload, one host opened 400 to 500 connections a second that sent nothing. 15 of 48 health checks then timed out after 2 s, in both runs. With 6e39494b none did. Established connections are unaffected. `WRITERS=64 RATE=500 MODE=silent` selects that case of [the script](../_scripts/finds/handshake-window-limits-new-connections/run.sh).

**Cause.** From 16 operations for each processor, a connection counts in the window for up to 40 ms, which leaves 100 a second for each processor. A gateway with distant sites has that many operations at a normal load.

**State.** Not fixed. A caller that lacks CPU time is silent too, and its dials must count. Applying the 40 ms only under overload would probably fix it, but changes the start of a storm, and there was no time to measure that. The collapse that the window prevents is the worse bug. A limit on new connections for each address, in a firewall or load balancer, avoids it.

**Test.** `gateway.TestSilentConnectionsDelayTheOthersOfABusyGateway` is expected to fail.
