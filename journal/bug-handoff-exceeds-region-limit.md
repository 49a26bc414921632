# A handoff put 3 stripes into one region

**Found** by a model tester. With regions of 3, 2 and 2 sites, puts ran while a site of a small region was paused. The large region was lost before the stripes returned, and 29 to 39 of 200 acknowledged secrets kept 4 shares. A site that was only slow cost 5. With 3 regions of 4 sites, 8 of 32 scripted handoffs exceeded the limit.

**Cause.** Only the map's planner knew regions. A writer took any unused site, and a move could enter a region that held a handed-off stripe. Dealers and rebuilds choose no site.

**Fix.** A handoff skips a region in which 2 other stripes have a primary group or an attempt: stripes return in any order, and an exhausted attempt can still complete. A move that would exceed the limit waits for the return. It awaits only a return that needs no move, so no new cycle arises, and a lost stripe never waits. No format changed, and nodes accept the same handoff groups, so stripes of earlier releases still return.

**Open.** If every group of a stripe has failed and no available site fits the limit, the handoff exceeds it. A group has failed if fewer than 7 members are available, have not refused the store and are [under 3 s late](bug-stalled-site-stops-all-puts.md). With one site down, this needs a region with only 2 sites outside it, such as 3 + 2. No placement can fix that: the 4 working sites must each take a stripe, so the alternative is to refuse the put, which "with 5 sites, puts continue with one site down" forbids. With several sites down, the choice is greedy and can miss an assignment within the limit.

**Cost.** If the only free sites exceed the limit, a put waits for a slow group, for up to 3 s. A handoff can take a more distant site. `rebalance` can wait for a return, and so for a site that is down or full, where it did not before.

**Tests.** `register.TestHandoffKeepsTheRegionLimit`, `TestSlowGroupCausesNoHandoffBeyondTheRegionLimit`, `TestMoveAwaitsAReturnThatKeepsTheRegionLimit` and the others of `handoff_region_test.go`. `TestHandoffWithoutASiteWithinTheRegionLimitExceedsIt` is expected to fail. The script is `_scripts/finds/handoff-exceeds-region-limit`.
