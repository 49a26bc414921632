/*
 * A refresh that gives each stripe to any site. A site stands for the group that holds a stripe, and 2 stripes
 * give the secret. Stripe s of the source is in site s. The dealer chooses 4 distinct sites for the new write, so
 * stripes may swap. It may stop at any step. Up to LOSS_LIMIT sites lose their disks, and any may be silent in a check.
 * A later ballot that finds no witness of the commit checks the items and may revert, while that commit still arrives.
 *
 * Assertions:
 *   1. The write that the state names has 4 stripes, less one for each loss: no step lowers the redundancy.
 *   2. No site has seen two stripes of one write, and the dealer has seen none.
 *   3. A ballot that reverts a refresh which may be recoverable keeps 2 stripes of the source, less one for each later loss.
 *
 * configuration: -DLOSS_LIMIT=2
 * seeded-bug: OMIT_STRIPE the refresh omits a stripe whose site another one needs
 * seeded-bug: ERASE_AT_STORE a site erases the source when it stores its new stripe
 * seeded-bug: UNPADDED_SUM the dealer computes the stripe that changes its site
 * seeded-bug: SEPARATE_DELTA the new holder receives the item of the source and its delta apart
 * seeded-bug: COUNT_ANY_HOLDER the ballot counts a holder of the source that the refresh does not name for that stripe
 */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

#define STRIPE_COUNT 4
#define SITE_COUNT 6
#define ALL_STRIPES 15
#define THRESHOLD 2
#ifndef LOSS_LIMIT
#define LOSS_LIMIT 2
#endif

byte new_site[STRIPE_COUNT];
/* used_sites is the set of new_site. named has each stripe for which the refresh names the site of the source. */
byte used_sites, named;
/* These are sets of stripes. */
byte source = ALL_STRIPES, refreshed, stored;
byte seen_source[SITE_COUNT], seen_refreshed[SITE_COUNT], seen_by_dealer;
byte loss_count;
bool is_committed, is_reverted, is_revert_checked;

inline check_invariants() {
	if
	:: is_reverted -> assert(!is_revert_checked || SIZE(source) + loss_count >= THRESHOLD)
	:: !is_reverted && is_committed -> assert(SIZE(refreshed) + loss_count >= STRIPE_COUNT)
	:: else -> assert(SIZE(source) + loss_count >= STRIPE_COUNT)
	fi;
	for (index : 0 .. SITE_COUNT - 1) {
		assert(SIZE(seen_source[index]) <= 1 && SIZE(seen_refreshed[index]) <= 1)
	}
	assert(seen_by_dealer == 0);
	index = 0;
	stripe = 0;
	site = 0
}

/* has_new_item is true if site holds any stripe of the refresh. */
inline find_new_item(site) {
	has_new_item = false;
	for (index : 0 .. STRIPE_COUNT - 1) {
		has_new_item = has_new_item || new_site[index] == site && CONTAINS(refreshed, index)
	}
}

inline store_stripe() {
	select (stripe : 0 .. 3);
	site = new_site[stripe];
	if
	:: !CONTAINS(stored, stripe) && (CONTAINS(source, stripe) || SIZE(source) >= THRESHOLD) ->
		stored = stored | BIT(stripe);
		refreshed = refreshed | BIT(stripe);
		seen_refreshed[site] = seen_refreshed[site] | BIT(stripe);
#ifdef OMIT_STRIPE
		refreshed = (site != stripe && CONTAINS(used_sites, stripe) -> refreshed & ~BIT(stripe) : refreshed);
#endif
#ifdef ERASE_AT_STORE
		source = source & ~BIT(site);
#endif
#ifdef UNPADDED_SUM
		seen_by_dealer = (site != stripe -> seen_by_dealer | BIT(stripe) : seen_by_dealer);
#endif
#ifdef SEPARATE_DELTA
		seen_source[site] = seen_source[site] | BIT(stripe);
#endif
		skip
	:: else
	fi
}

/* A holder of the source needs a confirmation only if the refresh names it and has given it no item. */
inline learn_commit() {
	select (stripe : 0 .. 3);
	find_new_item(stripe);
	if
	:: has_new_item || !CONTAINS(named, stripe) || CONTAINS(refreshed, stripe) -> source = source & ~BIT(stripe)
	:: else
	fi;
	has_new_item = false
}

inline lose_site() {
	select (site : 0 .. 5);
	loss_count++;
	source = source & ~BIT(site);
	for (index : 0 .. STRIPE_COUNT - 1) {
		refreshed = (new_site[index] == site -> refreshed & ~BIT(index) : refreshed)
	}
}

/* silent holds the stripes of the refresh whose sites do not answer. */
inline run_ballot() {
	select (silent : 0 .. 15);
	kept = source & ~(refreshed | silent);
#ifndef COUNT_ANY_HOLDER
	kept = kept & named;
#endif
	if
	:: SIZE(refreshed | silent) < THRESHOLD -> is_reverted = true
	:: SIZE(refreshed | silent) >= THRESHOLD && SIZE(refreshed & ~silent) < THRESHOLD && SIZE(kept) >= THRESHOLD ->
		is_reverted = true;
		is_revert_checked = true;
		loss_count = 0
	:: else
	fi;
	silent = 0;
	kept = 0
}

init {
	byte stripe, site, index, silent, kept;
	bool has_new_item;
	atomic {
		for (stripe : 0 .. STRIPE_COUNT - 1) {
			select (site : 0 .. 5);
			!CONTAINS(used_sites, site);
			new_site[stripe] = site;
			used_sites = used_sites | BIT(site);
			seen_source[stripe] = BIT(stripe)
		}
		/* A site that takes no other stripe may stay the primary group of its own, as in a handoff. */
		for (stripe : 0 .. STRIPE_COUNT - 1) {
			if
			:: new_site[stripe] == stripe || !CONTAINS(used_sites, stripe) -> named = named | BIT(stripe)
			:: new_site[stripe] != stripe
			fi
		}
		check_invariants()
	}
	do
	:: atomic { !is_committed -> store_stripe(); check_invariants() }
	:: atomic { !is_committed && stored == ALL_STRIPES -> is_committed = true; check_invariants() }
	:: atomic { is_committed -> learn_commit(); check_invariants() }
	:: atomic { loss_count < LOSS_LIMIT -> lose_site(); check_invariants() }
	:: atomic { is_committed && !is_reverted -> run_ballot(); check_invariants() }
	od
}
