/*
 * The reservation of one incarnation (revocation.ReserveIncarnation) by two joins at different collectors and an
 * operator, each with its own key. A node keeps the first certificate of the incarnation. Any message can be lost,
 * and a caller may repeat its request. Nodes 0 and 1 stand for the subject's group.
 *
 * Assertion: at most one key receives the incarnation.
 *
 * configuration: -DNODE_COUNT=5
 * configuration: -DNODE_COUNT=4
 * seeded-bug: GROUP_QUORUM      a join counts only the group, and the operator a majority of all nodes
 * seeded-bug: COUNT_ANY_KEY     a reply with another key counts as a confirmation
 * seeded-bug: KEEP_LAST         a node keeps the last certificate
 * seeded-bug: HALF_SUFFICES -DNODE_COUNT=4  half of the nodes are a majority
 */
#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#define GROUP_SIZE 2
#define OPERATOR_KEY 3

byte held_key[NODE_COUNT];
byte granted_key;

active [3] proctype reserve_incarnation() {
	byte key = _pid + 1, node, confirmation_count, required_count = NODE_COUNT / 2 + 1, asked_count = NODE_COUNT;
#ifdef HALF_SUFFICES
	required_count = NODE_COUNT / 2;
#endif
#ifdef GROUP_QUORUM
	if
	:: key != OPERATOR_KEY -> required_count = GROUP_SIZE; asked_count = GROUP_SIZE
	:: else
	fi;
#endif
	do
	:: atomic { node < asked_count ->
		if
		:: skip /* The request is lost. */
		:: true ->
#ifndef KEEP_LAST
			held_key[node] = (held_key[node] == 0 -> key : held_key[node]);
#else
			held_key[node] = key;
#endif
			if
			:: skip /* The reply is lost. */
#ifndef COUNT_ANY_KEY
			:: held_key[node] == key -> confirmation_count++
#else
			:: confirmation_count++
#endif
			fi
		fi;
		node++ }
	:: atomic { node == asked_count && confirmation_count < required_count -> node = 0; confirmation_count = 0 }
	:: atomic { node == asked_count && confirmation_count >= required_count ->
		assert(granted_key == 0);
		granted_key = key;
		break }
	od
}
