Class: availability, regression of 9205c026. Promises: O21, H1, H14 (refusal without overload).

Trigger: 100 new connections a second to an idle gateway with GOMAXPROCS=2, whose handshakes are slow for a reason that the kernel's round trip does not show. `MODE=proxy` (default): callers 150 ms away behind a TCP load balancer beside the gateway, which guide/access.md requires for certificate logins. `MODE=stall`: one byte, closed after 3 s. `MODE=silent`: no byte, closed after 3 s.

Expected: every request and direct `/readyz` check (2 s) succeeds, as at 6e39494b (0 failures in each mode) and with `CONTROL=1`.

Actual: 203 of 1,200 proxied callers time out after 5 s, and 19 of 48 direct checks fail; 30 and 29 checks in the other modes.

Cause: internal/gateway/handshakes.go `trackHandshake` takes the time until the caller's answer for CPU shortage, and weighs it by the TCP round trip, which ends at the proxy. The limit is 4 x processors / min(handshake time, 200 ms). Connections that close within `silenceTime` never count as a flood.

f1ce9e6e fixes all three modes. `WRITERS=64 RATE=500 MODE=silent` still fails 15 of 48 checks (0 at 6e39494b): 32 operations in flight count as busy.
