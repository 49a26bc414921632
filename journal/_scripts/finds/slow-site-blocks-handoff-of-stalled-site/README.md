# A slow site blocks the handoff of a stalled site (regression of e82b1ab)

**Class:** availability. **Promises:** C14, B9.

**Trigger:** regions of 4 and 2 sites. A site of the small region stalls (`--iops 1`), and one of the large region is slow (`--iops 30`).

**Expected:** puts continue: two sites are free.

**Actual (4f512e8):** on paths with groups in both sites (half of all), 24 of 24 puts answer 503. On 65e2c59 they succeed.

**Cause:** the slow group takes an optional handoff (`register/dispersal.go:78`). `isOptionalHandoff` (`:158`, `:162`) then forbids the stalled group's handoff, even to another free site. Every retry repeats this, because `isSlow` is set (`:81`) after the required handoffs (`:76`).

**Smallest fix (`fix.patch`):** delete `isOptionalHandoff`; `hasReachableGroupWithinLimit` already counts a fitting site that a slow group took. For a single free site, also start the slowest group first.

**Repeats:** twice. Successes: 65e2c59, 95 of 95; control, 283 of 283; `fix.patch`, 105 of 105. With one free site (`REGIONS=aaabb`), 65e2c59 fails too; `fix.patch` cures that after the first seconds.
