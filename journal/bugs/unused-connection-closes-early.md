# A gateway closes an unused connection after 10 s (open)

**Found by** the promise check, on starved cores.

**Symptom.** 7 of about 22,000 requests in two runs got a broken connection, and reached no access log. A caller must take such a write for indeterminate. Each followed a burst of dials by 8 to 13 s.

**Cause,** by inference from those times. Go's client keeps its surplus dials for 90 s. The server's timeout for the first headers starts at the handshake, and ends them after 10 s. A request that crosses the close fails.

**Not fixed.** `net/http` starts its deadlines for the headers and the body before the first byte, and has no hook between the handshake and that read. A timeout above 90 s would let stalled requests hold a gateway nine times as long, and delay its shutdown.

**Test,** expected to fail: `gateway.TestUnusedConnectionIsClosedBeforeTheIdleTimeout`.
