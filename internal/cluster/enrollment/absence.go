package enrollment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	// ObservationInterval is the period at which a node calls [AbsenceTracker.RecordEpoch].
	ObservationInterval = time.Second
	// replyTimeout is the time after which a member counts as unreachable.
	replyTimeout = 3 * time.Second
)

// AbsenceRequest asks a node for its [Absences].
type AbsenceRequest struct{ protocol.Empty }

// GetType implements [protocol.Request].
func (*AbsenceRequest) GetType() protocol.Type { return protocol.TypeAbsences }

// Absences is what one node knows about the members of its group.
type Absences struct {
	// IsWitness is true if the node has caught up, and is in an active epoch.
	IsWitness bool
	// Members are those of the node's latest active epoch.
	Members placement.MemberSet
	// AbsentSeconds is, for each other member, the time since it left the epochs or was last replaced.
	AbsentSeconds [placement.GroupSize]uint64
	// Incarnations is 0 for a member that was never replaced.
	Incarnations [placement.GroupSize]placement.Incarnation
}

// Code implements [codec.Message].
func (a *Absences) Code(c *codec.Codec) {
	c.Bool(&a.IsWitness)
	codec.Index(c, &a.Members, placement.AllMembers+1)
	for member := range placement.GroupSize {
		codec.Uint(c, &a.AbsentSeconds[member])
		codec.Uint(c, &a.Incarnations[member])
	}
}

// AbsenceTracker measures how long each member has been absent. Its zero value is ready, so a restart of the node
// shortens all durations. It is safe for concurrent use.
type AbsenceTracker struct {
	mutex        sync.Mutex
	absentSince  [placement.GroupSize]time.Time
	incarnations [placement.GroupSize]placement.Incarnation
}

// RecordEpoch takes the members of an active epoch, and returns the absences without IsWitness.
func (t *AbsenceTracker) RecordEpoch(
	members placement.MemberSet, incarnations [placement.GroupSize]placement.Incarnation, now time.Time,
) *Absences {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	absences := &Absences{Members: members, Incarnations: incarnations}
	for member := range placement.AllMembers.All() {
		switch since := &t.absentSince[member]; {
		case members.Contains(member):
			*since = time.Time{}
		case since.IsZero() || incarnations[member] != t.incarnations[member]:
			*since = now
		default:
			absences.AbsentSeconds[member] = uint64(max(now.Sub(*since), 0) / time.Second)
		}
	}
	t.incarnations = incarnations
	return absences
}

// GroupState holds the replies of a group by member, with nil for each unreachable one.
type GroupState [placement.GroupSize]*Absences

// FetchGroupState asks every member of group.
func FetchGroupState(ctx context.Context, pool transport.Caller, group placement.GroupID) (state GroupState) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	rpc.RunAll(placement.GroupSize, func(member int) {
		node, reply := placement.NodeID{Group: group, Member: placement.MemberIndex(member)}, new(Absences)
		err := rpc.CallNode(ctx, pool, node, transport.PriorityClient, new(AbsenceRequest), reply)
		// A node that is starting refuses the request. It runs, but is no witness.
		if _, isRefused := errors.AsType[*transport.RemoteError](err); err == nil || isRefused {
			state[member] = reply
		}
	})
	return state
}

// GetAbsence returns the median time for which the group has served without node. It fails with [ErrConflict] if node
// answers, and with [ErrUnavailable] unless 7 members confirm. So neither an outage of the group nor a partition
// of the caller makes a node look dead.
func (s *GroupState) GetAbsence(node placement.NodeID) (time.Duration, error) {
	if s[node.Member] != nil {
		return 0, fmt.Errorf("%w: node %v is running; power its machine off first", ErrConflict, node)
	}
	var absentSeconds []uint64
	for _, reply := range s {
		if reply != nil && reply.IsWitness && !reply.Members.Contains(node.Member) {
			absentSeconds = append(absentSeconds, reply.AbsentSeconds[node.Member])
		}
	}
	if len(absentSeconds) < placement.MinActiveMemberCount {
		return 0, fmt.Errorf("%w: %d members of group %d answer, and %d confirm that they serve without node %v, "+
			"expected %d; only an operator replaces a node of such a group", ErrUnavailable,
			s.countAnswers(), node.Group, len(absentSeconds), node, placement.MinActiveMemberCount)
	}
	slices.Sort(absentSeconds)
	return time.Duration(absentSeconds[(len(absentSeconds)-1)/2]) * time.Second, nil
}

// GetIncarnation returns the highest incarnation of member that two witnesses report, or 0 without two.
func (s *GroupState) GetIncarnation(member placement.MemberIndex) placement.Incarnation {
	incarnations := []placement.Incarnation{0, 0}
	for _, reply := range s {
		if reply != nil && reply.IsWitness {
			incarnations = append(incarnations, max(reply.Incarnations[member], 1))
		}
	}
	slices.Sort(incarnations)
	return incarnations[len(incarnations)-2]
}

func (s *GroupState) countAnswers() (answerCount int) {
	for _, reply := range s {
		if reply != nil {
			answerCount++
		}
	}
	return answerCount
}

func (s *GroupState) listWitnesses(group placement.GroupID) (witnesses []placement.NodeID) {
	for member := range placement.AllMembers.All() {
		if s[member] != nil && s[member].IsWitness {
			witnesses = append(witnesses, placement.NodeID{Group: group, Member: member})
		}
	}
	return witnesses
}
