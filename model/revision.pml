/*
 * The revision of a path (internal/core/register: revision.go, put_history.go; internal/admin/rollback).
 *
 * register.pml shows that the chosen states form one sequence. This model follows that sequence. A tool reads a
 * path, and later writes it at the revision of that read. The tool is a rollback, which an operator repeats. Its
 * read may name an unfinished change that is never chosen. Meanwhile clients change the path in every way, refreshes
 * replace its items, and all records may be lost. Each put has read the policy of the mount at any earlier time.
 *
 * Assertions:
 *   1. The tool's write applies only to the state that it has read.
 *   2. It conflicts only if a client has changed the path, or the state that it has read is lost.
 *   3. The rollback changes an incarnation of the path at most once.
 *   4. No put evicts a version under an older policy than that of the put which has retained it.
 *
 * seeded-bug: COMPARE_VERSION the condition is the version number and whether it is readable
 * seeded-bug: SKIP_OLD_VERSIONS the destroy of a replaced version keeps the revision
 * seeded-bug: SKIP_SETTINGS a change of the settings keeps the revision
 * seeded-bug: COMPARE_NUMBER the condition lacks the change ID and the incarnation
 * seeded-bug: REFRESH_ADVANCES a refresh advances the revision
 * seeded-bug: RECORD_ONLY_PUTS a rollback leaves no record of a delete or undelete
 * seeded-bug: PURGE_CLEARS_ROLLBACK a purge removes the record of the rollback
 * seeded-bug: APPLY_OWN_POLICY a put applies the policy that it has read
 */

#define CHANGE_COUNT 6
#define POLICY_COUNT 2

mtype = { ABSENT, READABLE, SOFT_DELETED, DESTROYED, PURGED };

typedef Path {
	byte version;
	mtype latest = ABSENT;
	bit has_old_secret, has_settings, has_rollback;
	byte incarnation, number, change_id
};

Path path, seen;
/* Each change has its own ID. */
byte change_count, rollback_count;
bit has_read, may_conflict;
/* retaining_policy is a ghost variable: the policy that the last put has applied. */
byte mount_policy, stored_policy, retaining_policy;

#define HAS_SECRET (path.latest == READABLE || path.latest == SOFT_DELETED)
#define MAY_CHANGE (change_count < CHANGE_COUNT)
#define IS_SEEN_STATE (path.version == seen.version && path.latest == seen.latest && \
	path.has_old_secret == seen.has_old_secret && path.has_settings == seen.has_settings)

#if defined(COMPARE_VERSION)
#define MEETS_CONDITION (path.version == seen.version && (path.latest == READABLE) == (seen.latest == READABLE))
#elif defined(COMPARE_NUMBER)
#define MEETS_CONDITION (path.number == seen.number)
#else
#define MEETS_CONDITION (path.incarnation == seen.incarnation && path.number == seen.number && path.change_id == seen.change_id)
#endif

inline advance_revision(state) {
	change_count++;
	state.incarnation = (state.number == 0 -> change_count : state.incarnation);
	state.number++; state.change_id = change_count
}

inline finish_change() { advance_revision(path); may_conflict = has_read }

inline read_path() {
	seen.version = path.version; seen.latest = path.latest; seen.has_old_secret = path.has_old_secret;
	seen.has_settings = path.has_settings; seen.has_rollback = path.has_rollback;
	seen.incarnation = path.incarnation; seen.number = path.number; seen.change_id = path.change_id;
	has_read = 1; may_conflict = 0
}

inline apply_put() {
	select (policy : 0 .. mount_policy);
#ifndef APPLY_OWN_POLICY
	policy = (stored_policy > policy -> stored_policy : policy);
#endif
	assert(policy >= retaining_policy || !path.has_old_secret);
	stored_policy = policy; retaining_policy = policy;
	/* Policy 0 has a version limit of 1. */
	path.has_old_secret = policy > 0 && (HAS_SECRET || path.has_old_secret);
	path.version++; path.latest = READABLE; policy = 0
}

inline clear_history() { path.has_old_secret = 0; path.has_settings = 0; stored_policy = 0 }

inline apply_rollback() {
	assert(IS_SEEN_STATE);
	rollback_count++; assert(rollback_count == 1);
	if
	:: apply_put(); path.has_rollback = 1
	:: HAS_SECRET ->
		path.latest = (path.latest == READABLE -> SOFT_DELETED : READABLE)
#ifndef RECORD_ONLY_PUTS
		; path.has_rollback = 1
#endif
	fi;
	advance_revision(path)
}

active proctype run_ballots() {
	byte policy;
	do
	:: atomic { MAY_CHANGE -> apply_put(); finish_change() }
	:: atomic { MAY_CHANGE -> path.latest = (HAS_SECRET -> SOFT_DELETED : path.latest); finish_change() }
	:: atomic { MAY_CHANGE && HAS_SECRET -> path.latest = READABLE; finish_change() }
	:: atomic { MAY_CHANGE -> path.latest = (HAS_SECRET -> DESTROYED : path.latest); path.has_old_secret = 0; finish_change() }
	:: atomic {
		MAY_CHANGE -> path.has_old_secret = 0
#ifndef SKIP_OLD_VERSIONS
		; finish_change()
#endif
	}
	:: atomic {
		MAY_CHANGE -> path.has_settings = 1
#ifndef SKIP_SETTINGS
		; finish_change()
#endif
	}
	:: atomic {
		MAY_CHANGE -> path.latest = (path.version > 0 -> PURGED : ABSENT); clear_history(); finish_change()
#ifdef PURGE_CLEARS_ROLLBACK
		; path.has_rollback = 0
#endif
	}
#ifdef REFRESH_ADVANCES
	:: atomic { MAY_CHANGE && HAS_SECRET -> advance_revision(path) }
#endif
	:: atomic { mount_policy < POLICY_COUNT -> mount_policy++ }
	/* All records are lost. */
	:: atomic {
		path.number > 0 -> clear_history(); path.version = 0; path.latest = ABSENT; path.has_rollback = 0;
		path.incarnation = 0; path.number = 0; path.change_id = 0; rollback_count = 0; may_conflict = has_read
	}
	:: atomic { read_path() }
	/* The read names an unfinished put, which a ballot then omits. */
	:: atomic { MAY_CHANGE -> read_path(); seen.version++; seen.latest = READABLE; advance_revision(seen); may_conflict = 1 }
	:: atomic {
		MAY_CHANGE && has_read && !seen.has_rollback ->
		if
		:: MEETS_CONDITION -> apply_rollback()
		:: else -> assert(may_conflict)
		fi;
		has_read = 0; may_conflict = 0
	}
	od
}
