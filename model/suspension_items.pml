/*
 * The items of one put during a suspension. A stripe is one item of 4 shares. Regions 1 and 2
 * hold stripes 2 and 3; stripes 0 and 1 are handed off, and later return to region 0.
 * Assertion: after the acknowledgement, 2 recorded stripes exist outside any one region.
 *
 * configuration: -DREGION_LIMIT=2
 * seeded-bug: NO_REGION_LIMIT -DREGION_LIMIT=3 both handoffs go to one region
 * seeded-bug: NO_HANDOFF a put is acknowledged with the stripes of the pair alone
 * seeded-bug: EARLY_ERASE a handoff is erased before its end is committed
 */
#ifndef REGION_LIMIT
#define REGION_LIMIT 2
#endif
#define IS_OUTSIDE(s, r) (location[s] != r && (copies[s] >> location[s]) & 1)
#define COUNT_OUTSIDE(r) (IS_OUTSIDE(0, r) + IS_OUTSIDE(1, r) + IS_OUTSIDE(2, r) + IS_OUTSIDE(3, r))
#define COUNT_IN(r) ((location[0] == r) + (location[1] == r) + (location[2] == r) + (location[3] == r))
byte location[4], copies[4], stripe, region;
active proctype run_put() {
	location[2] = 1; copies[2] = 2; location[3] = 2; copies[3] = 4;
#ifndef NO_HANDOFF
	for (stripe : 0 .. 1) {
		select(region : 1 .. 2);
		COUNT_IN(region) < REGION_LIMIT -> location[stripe] = region; copies[stripe] = 1 << region
	}
#endif
	do
	:: assert(COUNT_OUTSIDE(0) >= 2 && COUNT_OUTSIDE(1) >= 2 && COUNT_OUTSIDE(2) >= 2)
	:: select(stripe : 0 .. 1);
		if
		:: copies[stripe] = copies[stripe] | 1
		:: copies[stripe] & 1 -> location[stripe] = 0
#ifdef EARLY_ERASE
		:: copies[stripe] & 1 -> copies[stripe] = 1
#endif
		:: location[stripe] == 0 -> copies[stripe] = copies[stripe] & 1
		fi
	od
}
