# One dead member prevents the rebuild of a stripe with one surviving item

**Class:** REGRESSION in availability (221a9d7), stated in docs/rebuild.md:28 and the changelog. **Promises:** B9.

**Trigger:** a group loses 6 disks. Five machines are replaced, and the operator runs `rebuild`. No node lies.

**Expected:** as in the released program, `rebuild` exits with 0 and all stripes are whole.

**Actual:** it exits with 1 and says to restart or replace the node. Until then, 9 to 11 of 400 secrets keep an undecodable stripe.

**Cause:** a sole survivor now requires all 7 homes (`internal/rebuild/plan.go:248`). This protects against a lying survivor, at the cost of an ordinary fault. No flag restores the earlier behaviour; `--allow-unverified` could.

**Repeated:** 2 of 2, at 9ca38a5 and 6ba982f. The control and the released program each passed once.

**Elsewhere:** none found.
