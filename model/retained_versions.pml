/*
 * Which writes a holder may erase (internal/core/register: history.go, retained_check.go;
 * internal/storage/replica: retirement.go, predecessors.go).
 *
 * Paxos is a sequence of chosen states, each of which a ballot builds from the previous one by up to two
 * commands. A ballot can also fail after the holder has accepted it. Commands are delayed without limit.
 * The holder stands for all holders. It learns chosen states in order, but may skip some, and may lose
 * the items of one write. The version limit is 2. Versions are numbered from 1.
 *
 * Assertions:
 *   1. No chosen state lists a write that the holder has erased.
 *   2. No ballot adds a write whose items are lost, also if it is not the ballot's latest.
 *   3. A put keeps the version that it replaces, and the newest stable one.
 *   4. The holder erases a refreshed write of a version that it still lists only if it has the refresh.
 *   5. A holder that has the last chosen state and has lost nothing may erase each decided write that it omits.
 *
 * configuration: -DWRITE_COUNT=3
 * seeded-bug: ERASE_REPLACED the holder erases each decided write but the latest
 * seeded-bug: ERASE_ON_ACCEPT the holder erases by a state that is only accepted
 * seeded-bug: ERASE_UNDECIDED the holder erases a write whose command can still apply
 * seeded-bug: APPLY_FENCED a fenced command applies
 * seeded-bug: CHECK_LATEST_ONLY a ballot checks only the items of its latest write
 * seeded-bug: EVICT_STABLE a put evicts by the limit alone
 * seeded-bug: VERIFY_LATEST_ONLY the latest write counts as the successor of a refreshed older one
 * seeded-bug: KEEP_DESTROYED a destroyed version keeps its items
 */

#ifndef WRITE_COUNT
#define WRITE_COUNT 3
#endif
#define VERSION_LIMIT 2
#define BIT(cursor) (1 << (cursor))

typedef RegisterState {
	byte latest;
	/* writes holds the write of each version, or 0. Writes are numbered from 1. */
	byte writes[WRITE_COUNT + 1];
	/* decided holds the writes whose command has applied, conflicted or is fenced. */
	byte decided
};

RegisterState chosen, proposed, learned;
/* stored, lost and erased are sets of writes, and stable and destroyed sets of versions. */
byte stored, lost, erased, stable, destroyed;
/* refreshed holds the write that each write refreshes, or 0 for a put. */
byte refreshed[WRITE_COUNT + 1];
/* learned_version holds the version of each write that the holder has seen in a chosen state. */
byte learned_version[WRITE_COUNT + 1];
byte write_count;
hidden byte cursor, found, stable_version, successor;

inline copy_state(to, from) {
	to.latest = from.latest; to.decided = from.decided;
	for (cursor : 1 .. WRITE_COUNT) { to.writes[cursor] = from.writes[cursor] }
	cursor = 0
}

/* find_write sets found to the version of sought in state, or to 0. */
inline find_write(state, sought) {
	found = 0;
	for (cursor : 1 .. WRITE_COUNT) {
		if :: state.writes[cursor] == sought -> found = cursor :: else fi
	}
}

inline apply_put(write) {
	stable_version = 0;
	for (cursor : 1 .. WRITE_COUNT) {
		if :: proposed.writes[cursor] != 0 && (stable & BIT(cursor)) -> stable_version = cursor :: else fi
	}
	found = proposed.writes[proposed.latest];
	proposed.latest++; proposed.writes[proposed.latest] = write;
	for (cursor : 1 .. WRITE_COUNT) {
		if
#ifdef EVICT_STABLE
		:: cursor + VERSION_LIMIT <= proposed.latest -> proposed.writes[cursor] = 0
#else
		:: cursor + VERSION_LIMIT <= proposed.latest && cursor != stable_version -> proposed.writes[cursor] = 0
#endif
		:: else
		fi
	}
	assert(proposed.writes[proposed.latest - 1] == found && (stable_version == 0 || proposed.writes[stable_version] != 0))
}

/* apply_write applies the command of write, unless it is decided. A failed check of its items fences it. */
inline apply_write(write, is_last) {
	if
#ifndef APPLY_FENCED
	:: proposed.decided & BIT(write)
#endif
#ifdef CHECK_LATEST_ONLY
	:: !(proposed.decided & BIT(write)) && (lost & BIT(write)) && is_last && refreshed[write] == 0
#else
	:: !(proposed.decided & BIT(write)) && (lost & BIT(write))
#endif
	:: else ->
		if
		:: refreshed[write] == 0 && proposed.latest < WRITE_COUNT -> apply_put(write)
		:: refreshed[write] != 0 ->
			find_write(proposed, refreshed[write]);
			if :: found != 0 -> proposed.writes[found] = write :: else fi
		:: else
		fi
	fi;
	proposed.decided = proposed.decided | BIT(write)
}

/* select_write chooses a write whose items were stored. */
inline select_write(write) {
	write = 1;
	do :: write < write_count -> write++ :: break od
}

/* erase_write erases write if the holder's rule permits that under state. */
inline erase_write(state, write) {
	find_write(state, write);
#ifdef ERASE_REPLACED
	found = (found == state.latest -> found : 0);
#endif
	successor = state.writes[learned_version[write]];
#ifdef VERIFY_LATEST_ONLY
	successor = 0;
#endif
	successor = (successor == 0 && !(destroyed & BIT(learned_version[write])) -> state.writes[state.latest] : successor);
	if
#ifdef ERASE_UNDECIDED
	:: found == 0 &&
#elif defined(KEEP_DESTROYED)
	:: found == 0 && (state.decided & BIT(write)) && !(destroyed & BIT(learned_version[write])) &&
#else
	:: found == 0 && (state.decided & BIT(write)) &&
#endif
		!(lost & BIT(successor)) ->
		assert(!(lost & BIT(state.writes[learned_version[write]])));
		erased = erased | BIT(write)
	:: else
	fi
}

active proctype Cluster() {
	byte write;
end:	do
	/* A writer or a dealer stores the items of a new write. */
	:: atomic { write_count < WRITE_COUNT ->
		if
		:: write = 0
		:: write_count > 0 -> select_write(write)
		fi;
		write_count++; refreshed[write_count] = write; stored = stored | BIT(write_count); write = 0 }
	:: atomic { lost == 0 && write_count > 0 -> select_write(write); lost = BIT(write); write = 0 }
	:: d_step { chosen.latest > 0 -> stable = stable | BIT(chosen.latest) }
	/* A ballot. */
	:: atomic { write_count > 0 ->
		copy_state(proposed, chosen);
		select_write(write);
		if
		:: true -> apply_write(write, true)
		:: true -> apply_write(write, false); select_write(write); apply_write(write, true)
		:: proposed.decided = proposed.decided | BIT(write) /* A fence. */
		:: write < proposed.latest -> proposed.writes[write] = 0 /* The expiry of version write. */
		:: write <= proposed.latest -> proposed.writes[write] = 0; destroyed = destroyed | BIT(write)
		fi;
		if
		:: d_step {
			for (write : 1 .. WRITE_COUNT) {
				find_write(chosen, proposed.writes[write]);
				assert(found != 0 || !(lost & BIT(proposed.writes[write])))
			}
			copy_state(chosen, proposed) }
#ifdef ERASE_ON_ACCEPT
		:: select_write(write); erase_write(proposed, write)
#endif
		fi;
		d_step { copy_state(proposed, chosen); write = 0 } }
	/* The holder learns the last chosen state. */
	:: d_step {
		copy_state(learned, chosen);
		for (cursor : 1 .. WRITE_COUNT) {
			if :: learned.writes[cursor] != 0 -> learned_version[learned.writes[cursor]] = cursor :: else fi
		}
		for (write : 1 .. WRITE_COUNT) {
			if
			:: stored & BIT(write) ->
				erase_write(learned, write); find_write(learned, write);
				assert(lost != 0 || found != 0 || !(learned.decided & BIT(write)) || (erased & BIT(write)))
			:: else
			fi
		}
		write = 0 }
	/* The holder classifies an item that arrives late, by a state that may be outdated. */
	:: atomic { write_count > 0 -> select_write(write); erase_write(learned, write); write = 0 }
	:: d_step {
		for (cursor : 1 .. WRITE_COUNT) { assert(!(erased & BIT(chosen.writes[cursor]))) }
		cursor = 0 }
	od
}
