# With two sites down, an interrupted `token list` stops every gateway

Class: PROMISE; a regression from 6cca803. Promises: C8, B1.

**Trigger.** The table holds an expired token. Two sites are paused. Afterwards, one `sharevault token list` is killed 0.5 s after its start. `MODE=concurrent` kills nothing, and runs 24 at once.

**Expected.** A listing only reads, so the surviving gateways keep serving.

**Actual.** `sys/tokens` becomes unreadable. After 30 s, the surviving gateways answer 503.

**Cause.** `ListTokens` (internal/token/manage.go:82) calls `GetQuorumTime` (client/time.go:21), which runs a write ballot on `sys/tokens`. Its promise cannot be resolved without a write quorum. Concurrent listings probably pin a promise, as in `concurrent-deletes-pin-promise-and-block-reads`. The clocks could come from a call without a promise, or from a ballot on an unread path.

**Repeated.** 2 of 2 at b1e7d77. The control (no expired token) and 669c360 pass. Concurrent listings showed it in 1 of 3 runs, at a0b1bc8 with an earlier script.

**Elsewhere.** During that outage, `token list` shows expired tokens (documented).
