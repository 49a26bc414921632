# One token's stalled uploads blocked a gateway

**Found by** a model tester: after 2,048 stalled bodies, every read of another token got 503. Another showed that 16 stalled readers do the same to listings (`stalled-list-readers-block-all-listings`).

**Cause.** A request held a shared slot while it waited for its caller.

**Fix.** A request holds a shared slot only from the end of its body to the start of its response. For its whole life it counts toward the limit of its token name or role; a limit for each token would fail, because a login yields any number. The shared slots exceed that limit by an eighth, so slow operations, such as queued patches, cannot take all either. The first version took the eighth from the account instead, which refused requests that had been served.

**Test.** `gateway.TestStalledRequestsOfOneAccountBlockNoOther`.

**Cost.** Two uncontended locks for each request. The bound on the memory of stalled requests now applies to each account. The other tokens of its own role needed [a later fix](one-token-exhausts-its-role.md).
