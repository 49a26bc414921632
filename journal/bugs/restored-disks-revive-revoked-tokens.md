# A restore of all disks revives revoked tokens (no fix is possible)

**Found by** a model, in the manual, which stated it as a limit.

**Cause.** The nodes' disks hold the only durable copies of the signed set.

**Why no fix exists.** Take two runs that are equal until all disks are copied. In the first, the cluster then loses power. In the second, a token is revoked, and all disks return to the copies. Every process restarts in the same state in both, and in the first the token must work. A copy on the gateways' disks would only add disks to the restore, and a new gateway has none. Ending all tokens after every full restart would turn each power failure into a lockout.

Removed [voters](../../docs/reference/signed-set.md#quorums) that still run are the same case in space: they receive nothing, and half of the sites must serve reads.

**State.** Both are in the [threat model](../../docs/reference/threat-model.md#what-no-revocation-can-do). `login.TestRestoreOfAllDisksRevivesARevokedToken` shows the first bound.
