/*
 * One slot for each spare (internal/redundancy/repair: claim.go, lease.go, recovery.go).
 *
 * The spare of one write lies: it claims either of two slots at any members, sends
 * any binding, and as a donor reports no binding. The other members
 * are honest. Any of them may restart with a snapshot of its disk from any time, and
 * SITE_ROLLBACK restores all at once. A restart starts an epoch, which voids the
 * attestations. The witnesses in other sites are one reliable record.
 *
 * Production has 9 other members, 6 grants and 6 donors. The model keeps
 * 2 * GRANT_QUORUM > MEMBER_COUNT, and the least safe number of donors.
 *
 * Assertions:
 *   1. The spare obtains at most one slot.
 *   2. If every restart kept the disk and found the lease closed, no member is lost.
 *
 * A spare may use its grants at any time, and its other claims may arrive at any later
 * one, so both hold for a spare that does not wait for a slow member. HONEST_SPARE
 * checks the rule by which it stops waiting (grants.go), with the sizes of production.
 * One of the other members lies by its answer or its tags, and any may be slow or absent:
 *   3. If 6 honest members can grant a claim, the helpers accept the grants that the spare passes on.
 *
 * configuration: -DMAX_RESTART_COUNT=1
 * configuration: -DSITE_ROLLBACK
 * configuration: -DHONEST_SPARE
 * seeded-bug: SMALL_GRANT_QUORUM helpers accept one grant too few
 * seeded-bug: TRUST_INCARNATION a binding with a higher incarnation replaces the stored one
 * seeded-bug: TRUST_DISK a member grants after a restart without a comparison of its lease
 * seeded-bug: GRANT_BEFORE_LEASE a member grants before the witnesses have its lease
 * seeded-bug: GRANT_AFTER_CLOSE a member grants under a lease that its disk has closed
 * seeded-bug: SMALL_DONOR_QUORUM a lost member merges one donor too few
 * seeded-bug: KEEP_SPARES -DSITE_ROLLBACK members that find too few donors do not exhaust the spare
 * seeded-bug: NEVER_CLOSE an idle member does not record the end of its lease
 * seeded-bug: STOP_AT_QUORUM -DHONEST_SPARE the spare stops waiting at the 6 grants that helpers require
 * seeded-bug: COUNT_ANSWERS -DHONEST_SPARE it counts a refusal as a grant
 * seeded-bug: SKIP_BACKLOGGED -DHONEST_SPARE it never asks a member with a backlog of claims
 */

#ifdef HONEST_SPARE

#define OTHER_COUNT 9
#define REQUIRED_GRANT_COUNT 6
#ifdef STOP_AT_QUORUM
#define SUFFICIENT_GRANT_COUNT REQUIRED_GRANT_COUNT
#else
#define SUFFICIENT_GRANT_COUNT (REQUIRED_GRANT_COUNT + 1)
#endif

/* The honest members are symmetric, so they are counted. Those that refuse stand for the absent ones too. */
active proctype spare() {
	byte granting_count, pending_grant_count, pending_refusal_count, backlogged_grant_count;
	byte grant_count, authentic_count;
	bool is_liar_pending = true;
	select(granting_count : 0 .. OTHER_COUNT - 1);
	select(backlogged_grant_count : 0 .. granting_count);
	pending_grant_count = granting_count - backlogged_grant_count;
	pending_refusal_count = OTHER_COUNT - 1 - granting_count;
	do
	:: grant_count >= SUFFICIENT_GRANT_COUNT -> break
	:: else ->
		if
		:: pending_grant_count > 0 -> pending_grant_count--; grant_count++; authentic_count++
		:: pending_refusal_count > 0 -> pending_refusal_count--;
#ifdef COUNT_ANSWERS
			grant_count++
#endif
		/* A refusal or a timeout; a grant with false tags; a true grant. */
		:: is_liar_pending -> is_liar_pending = false
		:: is_liar_pending -> is_liar_pending = false; grant_count++
		:: is_liar_pending -> is_liar_pending = false; grant_count++; authentic_count++
#ifndef SKIP_BACKLOGGED
		:: pending_grant_count + pending_refusal_count == 0 && !is_liar_pending && backlogged_grant_count > 0 ->
			pending_grant_count = backlogged_grant_count; backlogged_grant_count = 0
#endif
		:: else -> break
		fi
	od;
	assert(granting_count < REQUIRED_GRANT_COUNT || authentic_count >= REQUIRED_GRANT_COUNT)
}

#else

#define MEMBER_COUNT 3
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif
#define MAX_LEASE 2
#define ALL_SLOTS 3

#ifdef SMALL_GRANT_QUORUM
#define GRANT_QUORUM 1
#else
#define GRANT_QUORUM 2
#endif

/* The liar is always one of the donors. */
#ifdef SMALL_DONOR_QUORUM
#define HONEST_DONOR_COUNT 1
#else
#define HONEST_DONOR_COUNT (MEMBER_COUNT - GRANT_QUORUM + 1)
#endif

typedef Disk { byte slots; byte closed_lease };

Disk disks[MEMBER_COUNT];
Disk snapshots[MEMBER_COUNT];
byte witnessed_leases[MEMBER_COUNT];
bool is_open[MEMBER_COUNT];
bool is_lost[MEMBER_COUNT];
/* The slots that each member has granted in this epoch. */
byte granted[MEMBER_COUNT];
byte obtained;
byte restart_count;
bool had_unclean_restart;

#define HAS_GRANTED(member, slot) ((granted[member] & (slot)) != 0)
#define COUNT_GRANTS(slot) (HAS_GRANTED(0, slot) + HAS_GRANTED(1, slot) + HAS_GRANTED(2, slot))
#define NEXT(member, offset) (((member) + (offset)) % MEMBER_COUNT)

#ifdef GRANT_BEFORE_LEASE
#define MAY_GRANT(member) (!is_lost[member])
#elif defined(GRANT_AFTER_CLOSE)
#define MAY_GRANT(member) (!is_lost[member] && witnessed_leases[member] > 0)
#else
#define MAY_GRANT(member) (!is_lost[member] && is_open[member])
#endif

inline claim_slot(member, slot) {
	disks[member].slots = disks[member].slots | slot;
	granted[member] = granted[member] | (disks[member].slots == slot -> slot : 0);
	obtained = obtained | (COUNT_GRANTS(slot) >= GRANT_QUORUM -> slot : 0);
	assert(obtained != ALL_SLOTS)
}

inline take_snapshot(member) {
	snapshots[member].slots = disks[member].slots;
	snapshots[member].closed_lease = disks[member].closed_lease
}

inline restart_member(member, is_rollback) {
	had_unclean_restart = had_unclean_restart || is_rollback || is_open[member];
	disks[member].slots = (is_rollback -> snapshots[member].slots : disks[member].slots);
	disks[member].closed_lease = (is_rollback -> snapshots[member].closed_lease : disks[member].closed_lease);
	is_open[member] = false;
	snapshots[member].slots = (restart_count < MAX_RESTART_COUNT -> snapshots[member].slots : 0);
	snapshots[member].closed_lease = (restart_count < MAX_RESTART_COUNT -> snapshots[member].closed_lease : 0);
#ifndef TRUST_DISK
	is_lost[member] = disks[member].closed_lease < witnessed_leases[member];
#endif
	granted[0] = 0; granted[1] = 0; granted[2] = 0;
	assert(had_unclean_restart || !is_lost[member])
}

inline complete_bindings(member, merged) {
	disks[member].slots = disks[member].slots | merged;
	disks[member].closed_lease = witnessed_leases[member];
	is_lost[member] = false
}

active [MEMBER_COUNT] proctype member() {
end:	do
	:: d_step { !is_lost[_pid] && !is_open[_pid] && witnessed_leases[_pid] < MAX_LEASE ->
		witnessed_leases[_pid]++; is_open[_pid] = true }
	:: d_step { is_open[_pid] ->
#ifndef NEVER_CLOSE
		disks[_pid].closed_lease = witnessed_leases[_pid];
#endif
		is_open[_pid] = false }
	:: d_step { MAY_GRANT(_pid) -> claim_slot(_pid, 1) }
	:: d_step { MAY_GRANT(_pid) -> claim_slot(_pid, 2) }
	/* A binding under a higher incarnation counts as one under the epoch's. */
	:: d_step {
#ifdef TRUST_INCARNATION
		disks[_pid].slots = 2
#else
		disks[_pid].slots = disks[_pid].slots | 2
#endif
		}
#ifndef SITE_ROLLBACK
	/* The members are symmetric, so the first MAX_RESTART_COUNT suffice. */
	:: d_step { _pid < MAX_RESTART_COUNT && restart_count < MAX_RESTART_COUNT -> take_snapshot(_pid) }
	:: d_step { _pid < MAX_RESTART_COUNT && restart_count < MAX_RESTART_COUNT -> restart_count++; restart_member(_pid, false) }
	:: d_step { _pid < MAX_RESTART_COUNT && restart_count < MAX_RESTART_COUNT -> restart_count++; restart_member(_pid, true) }
#else
	:: d_step { restart_count < MAX_RESTART_COUNT -> take_snapshot(0); take_snapshot(1); take_snapshot(2) }
	:: d_step { restart_count < MAX_RESTART_COUNT -> restart_count++;
		restart_member(0, true); restart_member(1, true); restart_member(2, true) }
#endif
	:: d_step { is_lost[_pid] && !is_lost[NEXT(_pid, 1)] && (HONEST_DONOR_COUNT == 1 || !is_lost[NEXT(_pid, 2)]) ->
		complete_bindings(_pid, (disks[NEXT(_pid, 1)].slots | (HONEST_DONOR_COUNT == 1 -> 0 : disks[NEXT(_pid, 2)].slots))) }
	/* Exhaustion is safe whenever it happens, so the model omits its condition. */
	:: d_step { is_lost[_pid] ->
#ifdef KEEP_SPARES
		complete_bindings(_pid, 0)
#else
		complete_bindings(_pid, ALL_SLOTS)
#endif
		}
	od
}

#endif
