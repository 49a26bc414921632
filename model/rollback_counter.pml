/*
 * The rollback counters of a group recovery (internal/redundancy/catchup/{counter,counterwitness,restored}.go).
 *
 * Sites 0 to 3 are the primary groups of a key range, and each is one node. Sites 0 to 2 commit one write, which
 * site 3 misses. Site 4 is the witness of their counters; a liar in its group may accuse any site. Any primary site
 * may lose power, which drops an unsynced counter. With RESTORES the three return once to snapshots, each of any
 * moment before its commit; restart.pml covers two. The witness may be absent from a recovery. A recovery hears all 4 primary
 * groups, and is atomic. No operator acts.
 *
 * Assertions:
 *   1. No recovery loses the acknowledged write if the witness answers, and holds a counter of each of the three
 *      sites that follows its commit.
 *   2. Without a restore, no recovery refuses.
 *
 * configuration: -DRESTORES
 * configuration: -DPOWER_LOSSES_ONLY
 * seeded-bug: IGNORE_COUNTERS -DRESTORES a restored disk covers its group's writes
 * seeded-bug: RAISE_AT_START -DRESTORES a site raises its counter before it has recovered
 * seeded-bug: ANNOUNCE_BEFORE_SYNC a site announces a counter that a power loss can drop
 * seeded-bug: BELIEVE_ONE_MEMBER one member of the witness group proves a restore
 * seeded-bug: CLAIM_WITHOUT_WINDOW -DRESTORES shows a limit: a snapshot, a write and a crash between two announcements
 * seeded-bug: CLAIM_WITHOUT_WITNESS -DRESTORES shows a limit: no site with the counters answers
 */

#define WRITER_COUNT 3
#define MAX_COUNTER 2

typedef Disk { bit has_write; byte counter }
Disk disks[WRITER_COUNT];
byte snapshot_counters[WRITER_COUNT];
/* The counter in memory, and whether it follows the commit. */
byte counters[WRITER_COUNT];
bit is_counted[WRITER_COUNT];
byte witnessed[WRITER_COUNT];
bit is_ready[WRITER_COUNT] = 1;
/* is_announced is true once the witness holds a counter that follows the commit. */
bit is_announced[WRITER_COUNT];
bit is_acknowledged, has_restore, has_lost_write;

#define ALL(condition) (condition(0) && condition(1) && condition(2))
#define HAS_WRITE(n) disks[n].has_write
#define LACKS_WRITE(n) (!disks[n].has_write)
#define IS_ANNOUNCED(n) is_announced[n]
#define IS_OUTDATED(n) (!is_ready[n] && witnessed[n] > disks[n].counter)

#if defined(IGNORE_COUNTERS)
#define IS_RESTORED(n) false
#elif defined(BELIEVE_ONE_MEMBER)
#define IS_RESTORED(n) (has_witness && (IS_OUTDATED(n) || !is_ready[n]))
#else
#define IS_RESTORED(n) (has_witness && IS_OUTDATED(n))
#endif

inline start_life(n) {
#ifdef RAISE_AT_START
	disks[n].counter = MAX_COUNTER;
#endif
	counters[n] = disks[n].counter; is_counted[n] = 0; is_ready[n] = 0
}

/* findRangeGap: a write misses one group at most, so two groups that are not restored hold it. Site 3 is one. */
inline attempt_recovery(n) {
	if
	:: ALL(IS_RESTORED) -> assert(has_restore)
	:: else ->
		if
		:: is_acknowledged && ALL(LACKS_WRITE) ->
			assert(!has_witness || !ALL(IS_ANNOUNCED));
#ifdef CLAIM_WITHOUT_WINDOW
			assert(!has_witness);
#endif
#ifdef CLAIM_WITHOUT_WITNESS
			assert(!ALL(IS_ANNOUNCED));
#endif
			has_lost_write = 1
		:: else -> disks[n].has_write = !ALL(LACKS_WRITE)
		fi;
		is_ready[n] = 1
	fi
}

active proctype run_sites() {
	byte n;
	bit has_witness;
	do
	:: atomic {
		!has_lost_write ->
		if :: n = 0 :: n = 1 :: n = 2 fi;
		if
		:: is_ready[n] && !is_acknowledged && !HAS_WRITE(n) -> disks[n].has_write = 1
		:: n == 0 && ALL(HAS_WRITE) -> is_acknowledged = 1

		/* AnnounceCounter. A counter of an earlier change may precede the commit. */
		:: is_ready[n] && counters[n] == disks[n].counter && counters[n] < MAX_COUNTER ->
			counters[n]++; is_counted[n] = HAS_WRITE(n)
		:: disks[n].counter < counters[n] -> disks[n].counter = counters[n]
#ifdef ANNOUNCE_BEFORE_SYNC
		:: is_ready[n] ->
#else
		:: is_ready[n] && counters[n] == disks[n].counter ->
#endif
			witnessed[n] = counters[n]; is_announced[n] = is_counted[n]

		/* Faults */
		:: start_life(n)
#ifdef RESTORES
		:: !has_restore && !HAS_WRITE(n) -> snapshot_counters[n] = disks[n].counter
		:: n == 0 && is_acknowledged && !has_restore ->
			for (n : 0 .. WRITER_COUNT - 1) {
				disks[n].has_write = 0; disks[n].counter = snapshot_counters[n]; snapshot_counters[n] = 0;
				start_life(n)
			}
			has_restore = 1
#endif
		:: !is_ready[n] -> if :: has_witness = 0 :: has_witness = 1 fi; attempt_recovery(n)
		fi;
		n = 0; has_witness = 0
	}
	od
}
