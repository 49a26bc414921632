# One flipped bit in a message log prevents every start of its node

**Class:** does not heal; regression, of low probability. **Promises:** B9; docs/message-log.md permits the refusal only for a later format.

**Trigger:** one bit flips in byte 7 of a stopped node's latest log segment. By the code, 7 of that byte's 8 bits have this effect.

**Expected:** the node serves, as after damage to the preceding byte.

**Actual:** each start exits with "unknown format: version 66". Its intact items are unavailable until an operator intervenes.

**Cause:** `checkMagic` (`internal/msglog/reader.go:140`) trusts the version byte, and `files.go:89` makes the error fatal.

**Repeated:** 2 of 2 at cd656d6. The control passes. 669c360 passes.

**Elsewhere (read only):** the shipper takes the same error for damage. A header that verifies once the version is set to 2 would distinguish damage from a later format.
