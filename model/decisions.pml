/*
 * The result of a fenced command (internal/core/register: retry.go, State.getEvictedVersion).
 *
 * register.pml shows that the chosen states form one sequence. This model follows that sequence. A writer
 * has seen a chosen version, and has then released its command, which any later ballot may contain.
 * Other commands apply or conflict. Decisions are evicted in order, at any time, and the fence may
 * pass the birth of the command at any time.
 *
 * Assertions:
 *   1. The command applies at most once.
 *   2. If a fenced reply names an evicted version below the lowest version of the command, it never applied.
 *
 * configuration: -DIS_PUT=1
 * configuration: -DIS_PUT=0
 * seeded-bug: TRUST_EVERY_FENCE a fenced command counts as refused
 * seeded-bug: BOUND_BY_VERSION_ZERO the conflict of a purged path, which names version 0, bounds the evicted ones
 * seeded-bug: ADMIT_EQUAL_VERSION the evicted version may equal the lowest version
 * seeded-bug: DELETE_RAISES_VERSION -DIS_PUT=0 a delete is taken to apply above the version that its writer saw
 */

#ifndef IS_PUT
#define IS_PUT 1
#endif

#define COMMAND_COUNT 7

byte version;
/* The kept decisions have the indexes from first_kept to below decision_count. */
byte decision_versions[COMMAND_COUNT];
byte decision_count, first_kept;
byte own_index = COMMAND_COUNT;
byte lowest_version, apply_count;
bit is_released, is_fenced;

#define IS_DECIDED (own_index >= first_kept && own_index < decision_count)

#ifdef DELETE_RAISES_VERSION
#define VERSION_STEP 1
#else
#define VERSION_STEP IS_PUT
#endif

#if defined(TRUST_EVERY_FENCE)
#define IS_EXCLUDED(evicted) true
#elif defined(ADMIT_EQUAL_VERSION)
#define IS_EXCLUDED(evicted) (evicted <= lowest_version)
#else
#define IS_EXCLUDED(evicted) (evicted < lowest_version)
#endif

#ifdef BOUND_BY_VERSION_ZERO
#define IS_BOUND(index) true
#else
#define IS_BOUND(index) (decision_versions[index] != 0)
#endif

inline record_decision(decision_version) {
	decision_versions[decision_count] = decision_version; decision_count++
}

inline check_fenced_reply() {
	index = first_kept;
	do
	:: index < decision_count && !IS_BOUND(index) -> index++
	:: else -> break
	od;
	evicted_version = (index < decision_count -> decision_versions[index] : version);
	assert(!IS_EXCLUDED(evicted_version) || apply_count == 0);
	index = 0; evicted_version = 0
}

active proctype run_ballots() {
	byte index, evicted_version;
	do
	:: atomic { !is_released -> is_released = 1; select (index : 0 .. version); lowest_version = index + VERSION_STEP; index = 0 }
	:: atomic { decision_count < COMMAND_COUNT -> version++; record_decision(version) }   /* a put */
	:: atomic { decision_count < COMMAND_COUNT -> record_decision(version) }              /* a delete, refresh or conflict */
	:: atomic { decision_count < COMMAND_COUNT -> record_decision(0) }                    /* a conflict on a purged path */
	:: atomic { first_kept < decision_count -> is_fenced = is_fenced || first_kept == own_index; first_kept++ }
	:: is_fenced = 1
	:: atomic { is_released && !IS_DECIDED && is_fenced -> check_fenced_reply() }
	:: atomic {
		is_released && !IS_DECIDED && !is_fenced && decision_count < COMMAND_COUNT ->
		apply_count++; assert(apply_count == 1);
		version = version + IS_PUT; own_index = decision_count; record_decision(version)
	}
	od
}
