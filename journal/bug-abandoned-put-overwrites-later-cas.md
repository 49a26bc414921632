# A gateway resubmits an abandoned put over a later check-and-set

**Open.** **Found by** a model tester who checked [the fix for settling](bug-cas-does-not-settle-indeterminate-put.md); 669c360 has it too. A gateway and its workers paused for under 1.5 s. Callers closed their connections, `put --cas` succeeded, and the abandoned puts then overwrote it. The history is linearizable.

**Cause.** The gateway handles the "superseded" reply before it notices the disconnect. It takes the check-and-set for a concurrent one, and resubmits the put.

**Options, none built.**

- Polling the socket before a resubmission misses a disconnect that a proxy or a partition hides.
- Never resubmitting refuses every put that races with a check-and-set, without any fault.
- Neither stops a request that is still on its way to the gateway. Only `cas` in that request does.

A write that answered 424, or exited with 5, is settled. This needs a broken connection.

**Test,** expected to fail: `TestLateDisconnectResubmitsNoSettledPut`.
