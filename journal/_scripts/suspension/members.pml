/*
 * One group of 10 members, of which member 0 lies: it confirms each step and later denies it.
 * A step is the installation of a signed suspension state, or the accept of a signed proposal.
 * Assertion: any 4 replies include an honest holder of a step that 8 members confirmed.
 *
 * configuration: -DCONFIRM_COUNT=8
 * seeded-bug: INSTALL_ON_SEVEN -DCONFIRM_COUNT=7 a state is installed on 7 members
 * seeded-bug: READ_FROM_THREE -DREPLY_COUNT=3 a read takes the state from 3 members
 */
#ifndef CONFIRM_COUNT
#define CONFIRM_COUNT 8
#endif
#ifndef REPLY_COUNT
#define REPLY_COUNT 4
#endif
active proctype check_intersection() {
	byte member, confirm_count, reply_count, holder_count;
	bool has_confirmed;
	for (member : 0 .. 9) {
		if :: has_confirmed = true; confirm_count++ :: has_confirmed = false fi;
		if :: reply_count++; holder_count = holder_count + (has_confirmed && member != 0) :: skip fi
	}
	assert(confirm_count < CONFIRM_COUNT || reply_count < REPLY_COUNT || holder_count > 0)
}
