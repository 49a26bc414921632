# After an upgrade, first puts depend on one key range (no fix is possible)

**Found by** a model, by reading the code. Until a gateway with all rights, `keys sign` or `token create` has declared the writer key, the first put of each process needs the key range of `sys/tokens`.

**Cause.** A process checks its writer key before its first put, and the releases without a signed set recorded the current key only in the token table.

**Why no fix exists.** Take two clusters whose other secrets are all under key A. In one, a rotation has just moved the table to key B, and readers are dropping A. While the table's key range is silent, both look the same to a process with A. Its put must be refused in the second, so it must wait in the first. Letting any client declare what it has read would shorten the period, but then any certificate could stop all writes with a false declaration.

**State.** [The manual](../../docs/reference/signed-set.md#tables-of-earlier-releases) states the bound, and how to end it. `integration.TestFirstPutAfterAnUpgradeNeedsTheTokenTable` shows it.
