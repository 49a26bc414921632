# One holder without a route to other sites blocks most handoff returns

**Class:** HANG. **Promise:** R12.

**Trigger:** site 1 is down during 400 puts, and returns. One member of the handoff group reaches its own group, but no other site. Needs root.

**Expected:** all stripes return, as they do within 10 s if that member is dead.

**Actual:** about three quarters (84 of 110) stay handed off for 70 s, without progress. The other holders resend their items across sites every 4 s, each time with a fence ballot: 5.5 MB and rising, for 256-byte secrets.

**Cause:** each slot is sent only by its holder (`internal/repair/handoff.go:66`, `:108`), and only the owner starts a return, by its own reachability (`:33`). The member stays in the epoch, so neither role moves. `CheckReturn` (`copies.go`) needs all 7 items, although the primary group could repair the seventh from its 6.

**Repeated:** 2 of 2. Control (the member is killed): exit 0.

**Elsewhere (read only):** `rebalance` moves stripes by the same code. `failed-link-stops-refresh` notes the receiver's side; this is the sender's.
