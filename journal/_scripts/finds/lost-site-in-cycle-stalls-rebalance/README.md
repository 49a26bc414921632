# Losing a site of a stripe cycle stalls every rebalance

**Class:** does not heal; the remainder of K20 after cca2dbe. **Promise:** B9.

**Set-up caveat:** a helper program publishes three maps, as the commit's integration test does, to make the cycle that an earlier release could leave. Nodes and `rebalance` are unchanged.

**Trigger:** one secret has two stripes in each other's sites, and the last move is unfinished, as after a stalled run. The target site of the other stripe is lost; `rebalance --lost-site` runs.

**Expected:** the lost stripes are rebuilt.

**Actual:** "made no progress", exit 1, although 5 sites remain. No secret is rebuilt. A put of that secret, which the error does not name, ends the stall.

**Cause:** the stripe with the removed target has `MoveNone` and another holder, so `ListCyclicStripes` returns nil (`internal/register/move.go:61`). `OmitBlockingStripe` declines because a holder is lost (`move.go:76`). The lost move waits for the unfinished one (`internal/rebalance/change.go:135`), which waits for that stripe.

**Repeated:** every run. Control (a lost site outside the cycle): exit 0.

**Elsewhere (by enumeration):** cycles of 3 and 4 stripes, and a cycle beside a misplaced stripe with a removed target.
