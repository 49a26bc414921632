# With two answering sites, one slow clock revives expired tokens

**Class:** security. **Promises:** A10, C12; access.md: "Lifetimes depend on no single clock".

**Trigger:** two of four sites are down. The clock of a third site, with its gateway, is 10 minutes slow.

**Expected:** 403 or 503 for an expired token.

**Actual:** that gateway returns the secret.

**Cause:** `Clock.GetRange` (`internal/cluster/signedset/clock.go`) widens the range only if the local clock is outside both medians. With an even split, the local clock thus breaks the tie, although it shares the time source of its site.

**Repeats:** see journal/bugs/evenly-split-clocks-accept-expired-token.md. `CONTROL=1` keeps all sites up.

**Elsewhere:** a fast site dates new tokens by its own clock in the same split.
