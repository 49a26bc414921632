package repair

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// successorReply holds the ballot of a member's committed state, or zero if by that state
// this group holds a stripe of the write.
type successorReply struct{ ballot register.Ballot }

func (r *successorReply) Code(c *codec.Codec) { r.ballot.Code(c) }

func (s session) serveSuccessors(ctx context.Context, names []sharing.WriteName) []successorReply {
	replies, getName := make([]successorReply, len(names)), func(index int) sharing.WriteName { return names[index] }
	s.readAhead(ctx, replica.TableRecords, len(names), getName)
	s.runEachWrite(len(names), getName, recordTables, func(index int) {
		record, err := s.Replica.GetRecord(names[index].Key)
		value := record.Committed.State.FindWrite(names[index].WriteID)
		isHeld := value != nil && slices.ContainsFunc(value.Locations[:], func(location register.StripeLocation) bool {
			return location.GetHolder() == s.Self.Group
		})
		if err == nil && !isHeld {
			replies[index].ballot = record.Committed.Ballot
		}
	})
	return replies
}

// removeSupersededTasks completes each undecodable task for whose write two members have committed
// its erasure, or a move of the stripe to another group. Its items are erased, not lost, and the
// members with the later record have their own owner.
func (s session) removeSupersededTasks(ctx context.Context, tasks []*stripeTask) []*stripeTask {
	var names []sharing.WriteName
	var undecodable []*stripeTask
	for _, task := range tasks {
		if task.plan.IsUndecodable {
			names, undecodable = append(names, task.getWriteName()), append(undecodable, task)
		}
	}
	if len(names) == 0 {
		return tasks
	}
	getNames := func(placement.MemberIndex) []sharing.WriteName { return names }
	replies, answered := callMembers[successorReply](ctx, s, protocol.TypeFindSuccessors, s.view.Members, getNames)
	s.runEach(len(names), func(index int) {
		record, err := s.Replica.GetRecord(names[index].Key)
		proposal := &record.Committed
		if !proposal.State.HasWrite(names[index].WriteID) {
			proposal = record.GetLatest()
		}
		witnessCount := 0
		for member := range answered.All() {
			if replies[member][index].ballot.IsAbove(proposal.Ballot) {
				witnessCount++
			}
		}
		if err == nil && (witnessCount >= register.WitnessCount || !proposal.State.HasWrite(names[index].WriteID)) {
			*undecodable[index].finding = Finding{subject: undecodable[index].finding.subject, IsComplete: true}
		}
	})
	return slices.DeleteFunc(tasks, func(task *stripeTask) bool { return task.finding.IsComplete })
}
