# A power loss during repairs in 3 or more sites stops repair and renewal

**Class:** HANG. **Promises:** R14, B9, R1.

**Trigger:** one member dies in each of 4 sites. During the repair, all running nodes are killed and restart with intact disks.

**Expected:** groups with 9 members and running gateways restore the missing items.

**Actual:** 1,856 to 2,022 items of 1,000 secrets stay missing without progress, and secrets keep as few as 12 shares. About 2,700 stripes have no spare. Gateways log "the missing items need 9 independent ones". `status` reports the backlog. By the code, it lasts until the dead machines are replaced.

**Cause:** open leases make each group mark every spare as used (`internal/repair/recovery.go:302`), leaving the items to renewal. A refresh needs all 28 items, and the dealer restores all stripes or none. Three incomplete stripes need 9 fetched items, which it refuses (`internal/refresh/restore.go:66`).

**Repeated:** 2 of 2. Control (power loss after the repair): exit 0.

**Elsewhere (read only):** any exhaustion in 3 stripes of a secret, such as K17 or K23. A fix of `restarts-during-lease-stop-repair` that exhausts spares more often makes this likelier.
