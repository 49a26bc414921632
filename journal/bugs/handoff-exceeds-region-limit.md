# A handoff put 3 stripes into one region (fixed)

**Found** by a model tester. With regions of 3, 2 and 2 sites, puts ran while a site of a small region was paused. The large region was lost before the stripes returned, and 29 to 39 of 200 acknowledged secrets kept 4 shares. A site that was only slow cost 5. With 3 regions of 4 sites, 8 of 32 scripted handoffs exceeded the limit.

**Cause.** Only the map's planner knew regions. A writer took any unused site, and a move could enter a region that held a handed-off stripe. Dealers and rebuilds choose no site.

**Fix.** A handoff skips a region in which 2 other stripes have a primary group or an attempt: stripes return in any order, and an exhausted attempt can still complete. A move that would exceed the limit waits for the return. It awaits only a return that needs no move, so no new cycle arises, and a lost stripe never waits. No format changed, and nodes accept the same handoff groups, so stripes of earlier releases still return.

**The first fix left a fallback.** If every group of a stripe had failed and no available site fitted the limit, the handoff exceeded it, so that "with 5 sites, puts continue with one site down" held for regions of 3 + 2. That traded a secret for availability. The fallback is deleted: such a put is refused, and the guarantee needs 3 sites outside each region. With several sites down, the choice is greedy and can refuse although an assignment within the limit exists.

**The same hole elsewhere.** Refreshes, rebuilds and returns choose no site. A move counted only the present holders in its target's region, and not a stripe that was handed off out of that region and would return to it; with two handoffs, it could thus add a third stripe. It now counts both, as a writer does (`TestMoveCountsAStripeThatIsYetToReturnToTheRegion`). A move still does not wait for a stripe whose primary group is lost, because that stripe gets no other group until the move ends.

**Cost.** If the only free sites exceed the limit, a put waits for a slow group until its timeout. A handoff can take a more distant site. `rebalance` can wait for a return, and so for a site that is down or full, where it did not before.

**Tests.** `register.TestHandoffKeepsTheRegionLimit`, `TestSlowGroupCausesNoHandoffBeyondTheRegionLimit`, `TestMoveAwaitsAReturnThatKeepsTheRegionLimit` and the others of `handoff_region_test.go`. `TestPutWithoutASiteWithinTheRegionLimitIsRefused` replaces the expected failure. The script is `_scripts/finds/handoff-exceeds-region-limit`.

**The last case.** The move beside a lost primary group could lose data: it took a secret from 2 + 1 + 1 stripes in three regions to 3 + 1. Waiting would never end, and omitting the handed-off stripe leaves 2 + 1, which the same loss destroys.

## Design for the last case

Each site has one group, and the sites 0 to 5 are in the regions `b b a c a a`. The secret's holders are `[0 4 2 3]`: group 4 holds stripe 1 for the lost group 1, and stripe 0 moves to group 5. Two prototypes each replaced `isLeaving` in `awaitsReturnFromRegion`. They ran only against `PlanMove`, `ListCyclicStripes`, `PlanMoves` and `PlanCycleBreak`, for this secret, with and without a site 6 in a fourth region.

|A move also waits for a stripe of the region whose|6 sites|7 sites|
|-|-|-|
|A: primary group is removed|The lost move gives `[5 0 2 3]`. Stripe 0 then moves first, into the same 3 + 1|The same, with `[5 6 2 3]`|
|B: target is removed or outside the region|Stripe 1 awaits the site of stripe 0, which awaits the region. `PlanCycleBreak` finds no site|Stripe 1 moves first, which keeps the limit|

**A wrong guess.** The wait does not block the unfinished move: under both rules, `ListCyclicStripes` returns stripe 0, so the batch can end without the secret. The deadlock comes after the lost move. With B alone and 6 sites, `rebalance` would fail with "add a site" in a cluster that has a valid placement.

**Undoing the move is not enough** (by reading). With 6 sites, every placement within the limit uses the sites 0 and 3, so the stripes there cannot move without exceeding it. A put during the move can hand stripe 1 off to site 0, which gives `[5 0 2 3]`. That secret and the one at `[0 4 2 3]` are in one key range, and no choice of primary groups is reachable for both. A simultaneous exchange would give site 0 two stripes, which are 8 shares.

**The design has three parts.**

1. Rule B. A stripe whose holder is removed still never waits.
2. `rebalance` breaks the new cycles through a further site. `PlanCycleBreak` checks only the map's primary groups, so it must also receive the secret's holders, and move a stripe whose step keeps the limit. `TestLostStripeReachesItsTargetUnderEveryAssignment` has one region for each site and starts without handoffs; it must enumerate both, and assert that no step adds a third stripe to a region.
3. Without such a site, `rebalance` finishes all rebuilds and other moves, names the secrets that remain, and asks for a site outside the region or a put of each. They keep 2 + 1 + 1 stripes meanwhile. Today, `moveRemainingSecrets` starts no cycle break if one key range has none.

B also changes the order of moves without a lost group, so it needs the cycle tests of `internal/integration` and new simulation seeds.

## What was built

All three parts. `register.PlanCycleBreak` simulates the secret's moves under each candidate map, in place of the former proxy "the group must fit as the replacement of any stripe of the cycle". It accepts a break only if a second stripe arrives too: the placement by distance reverts each break, so a break that frees nothing would repeat for ever.

**The hole was wider than listed.** `TestEveryMoveKeepsTheRegionLimitAndEnds` enumerates all targets over 8 sites. Under the former rule it fails without any lost group: a write that is two moves behind the map could enter a full region before another stripe had left it. With two further sites in new regions, every enumerated cycle is broken.

**Cost.** In the 6-site example, `rebalance` now ends with an error that names the secret, which keeps 2 + 1 + 1 stripes until it is put again.

**On a cluster.** `integration.TestMoveBesideALostPrimaryGroupKeepsTheRegionLimit` runs the 6-site example, and fails under the former rule. With a seventh site in a fourth region, one run ended without an error. Drains and losses beside 40 puts from a site's outage ended too, in 4 runs on 6 sites.

## A refusal that protected nothing

**Found** by the variant `NETNS=1` of `slow-site-takes-handoff-of-dead-site`, after the fallback was deleted. Its 5 sites form regions of 4 and 1. With the single site down, 100 of 100 puts were refused.

**Cause.** In such a map the limit was 3, the fewest stripes that the planner can put into the large region. A handoff would have added a fourth. But the loss of that region leaves fewer than 8 shares with 3 stripes too.

**Fix.** `ExceedsRegionLimit` is false in a map that cannot keep the limit of 2. Other maps are unaffected, and the planner still spreads primary groups. Test: `register.TestPutHandsOffTheOnlyStripeOutsideALargeRegion`.
