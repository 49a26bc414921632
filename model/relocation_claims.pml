/*
 * The sums that an operator can order from the holders of one write. Group g holds stripe g. Its members 0 and 1 are
 * the homes of the slots 0 and 1, and member 2 is a spare without an item. One member of each group may collude with
 * the operator, and computes a term for any claim. An honest helper computes one only for its own item, and the
 * operator can remove the masks only with every term.
 *
 * Assertion: in a sum that completes with an honest helper, each helper has the item that it claims, and the target
 * is the home of its item. The colluding nodes then learn only that item.
 *
 * configuration: -DDEFAULT
 * seeded-bug: SPARE_TARGET a spare may be the target
 * seeded-bug: SPARE_HELPER a spare may be a helper
 * seeded-bug: LONE_HELPER a helper needs no second one in its group
 * seeded-bug: MIXED_STRIPES the helpers of one group may claim different stripes
 */
#define GROUP_COUNT 2
#define MEMBER_COUNT 3
#define SPARE 2
#ifdef SPARE_HELPER
#define MAY_HELP (member == slot || member == SPARE)
#else
#define MAY_HELP (member == slot)
#endif

active proctype order_sum() {
	byte group, member, stripe, slot, colluder, group_stripe, group_count, helper_count;
	bool is_refused, has_honest_helper, has_false_claim, has_lone_helper;
	for (group : 0 .. GROUP_COUNT - 1) {
		select(colluder : 0 .. MEMBER_COUNT - 1);
		group_count = 0;
		for (member : 0 .. MEMBER_COUNT - 1) {
			if
			:: skip
			:: select(stripe : 0 .. GROUP_COUNT - 1); select(slot : 0 .. 1);
				is_refused = is_refused || !MAY_HELP || member != colluder && (stripe != group || slot != member);
#ifndef MIXED_STRIPES
				is_refused = is_refused || group_count > 0 && stripe != group_stripe;
#endif
				has_honest_helper = has_honest_helper || member != colluder;
				has_false_claim = has_false_claim || stripe != group || slot != member;
				group_stripe = stripe; group_count++; helper_count++
			fi
		};
		has_lone_helper = has_lone_helper || group_count == 1
	};
#ifndef LONE_HELPER
	is_refused = is_refused || has_lone_helper && helper_count > 1;
#endif
	select(member : 0 .. MEMBER_COUNT - 1); select(slot : 0 .. 1);
#ifdef SPARE_TARGET
	is_refused = is_refused || member != slot && member != SPARE;
#else
	is_refused = is_refused || member != slot;
#endif
	assert(is_refused || !has_honest_helper || !has_false_claim && member == slot)
}
