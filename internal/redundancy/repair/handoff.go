package repair

import (
	"context"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// returnSendTimeout bounds the sends of a holder, and returnReplyTimeout the owner's wait for its
	// reply. Both leave a part of stepTimeout for the ballot that follows.
	returnSendTimeout  = 5 * time.Second
	returnReplyTimeout = returnSendTimeout + time.Second
)

// returnRequest asks a holder to copy its item to receiver, the slot's home or a recorded spare in primaryGroup.
type returnRequest struct {
	sharing.WriteName
	primaryGroup placement.GroupID
	receiver     placement.MemberIndex
	// isTakeover asks the member to run one step of the return instead, for an owner whose last commit has ballot.
	isTakeover bool
	ballot     register.Ballot
}

func (r *returnRequest) Code(c *codec.Codec) {
	r.WriteName.Code(c)
	codec.Uint(c, &r.primaryGroup)
	codec.Index(c, &r.receiver, placement.GroupSize)
	if c.Bool(&r.isTakeover); r.isTakeover {
		r.ballot.Code(c)
	}
}

// canReturn reports whether the stripe of id is not handed off, or each slot has a
// home or recorded spare in the primary group that seems reachable. It is also true if the cluster map has
// another primary group, so that a ballot shows whether the record is still current.
func (a *Agent) canReturn(id stripeID) bool {
	stripe, _ := a.getStripe(id)
	return a.canReturnStripe(id.Key, &stripe)
}

// canReturnStripe is canReturn for the result of [Agent.getStripe].
func (a *Agent) canReturnStripe(key placement.KeyID, stripe *replica.Stripe) bool {
	return !stripe.IsHandoff || a.Map.GetPrimaries(key)[stripe.Index] != stripe.PrimaryGroup ||
		hasReceivers(key, stripe, a.IsReachable)
}

// hasReceivers reports whether each slot of a handed-off stripe has an available home or recorded spare.
func hasReceivers(key placement.KeyID, stripe *replica.Stripe, isAvailable func(placement.NodeID) bool) bool {
	for slot := range sharing.AllSlots.All() {
		if _, isFound := stripe.PrimarySpares.FindReceiver(key, stripe.PrimaryGroup, slot, isAvailable); !isFound {
			return false
		}
	}
	return true
}

// addReturnSpares has the register name a spare of the primary group for each slot of a
// handed-off stripe that has no available receiver. It reports whether it submitted a change.
// If the write has used up those spares, it lists the secret for renewal.
func (a *Agent) addReturnSpares(ctx context.Context, id stripeID) bool {
	stripe, isHeld := a.getStripe(id)
	key, name := id.Key, sharing.WriteName{Key: id.Key, WriteID: stripe.WriteID}
	path, value := a.findCommittedWrite(name)
	if value == nil || !isHeld {
		return false
	}
	available := a.findReachableMembers(stripe.PrimaryGroup) &^ a.findRefusingMembers(stripe.PrimaryGroup)
	// The members of the other groups count as available, so only this group's stripe changes.
	isAvailable := func(node placement.NodeID) bool {
		return node.Group != stripe.PrimaryGroup || available.Contains(node.Member)
	}
	command, isChanged := register.AddSpares(key, value, register.Command{}, isAvailable)
	// With fewer available members, a new write could not return either.
	if !isChanged && stripe.IsHandoff && available.Count() >= placement.SlotsPerStripe && !hasReceivers(key, &stripe, isAvailable) {
		a.setRenewalRequest(name, true)
	}
	return isChanged && a.Submit(ctx, path, command)
}

// returnStripes has each holder copy its item to the slot's home in the primary
// group, and ends the handoff of each stripe whose copies are durable. This is
// the one exchange of the package that sends items to another site.
func (s session) returnStripes(ctx context.Context, tasks []*stripeTask) (byteCount int) {
	tasks = slices.DeleteFunc(tasks, func(task *stripeTask) bool { return !s.canReturn(task.finding.getResolvedID()) })
	results, byteCount := s.orderReturns(ctx, tasks)
	s.RunAll(len(tasks), func(index int) {
		task := tasks[index]
		task.finding.HasProgressed = false
		if path, value := s.findCommittedWrite(task.getWriteName()); value != nil {
			s.finishReturn(ctx, task, path, value, &results[index])
		}
		// The result must be in this node's record, from which the other members
		// learn it. A full disk can prevent that after a successful ballot.
		_, isHeld := s.getStripe(task.finding.getID())
		task.finding.IsComplete = !isHeld
	})
	return byteCount
}

// returnResult is the answer of a holder, which is zero if there was none, to the order to send to receiver.
type returnResult struct {
	result
	receiver placement.NodeID
}

type slotResults [placement.SlotsPerStripe]returnResult

// orderReturns returns an element for each of tasks.
func (s session) orderReturns(ctx context.Context, tasks []*stripeTask) (results []slotResults, byteCount int) {
	var requests memberBatches[returnRequest]
	var requestTasks memberBatches[*stripeTask]
	var destinations memberBatches[*result]
	results = make([]slotResults, len(tasks))
	for index, task := range tasks {
		for slot, holder := range task.plan.Holders {
			receiver := s.chooseReceiver(&task.status, sharing.Slot(slot))
			results[index][slot].receiver = receiver
			requests.addElement(holder, returnRequest{WriteName: task.getWriteName(), primaryGroup: receiver.Group, receiver: receiver.Member})
			requestTasks.addElement(holder, task)
			destinations.addElement(holder, &results[index][slot].result)
		}
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, returnReplyTimeout)
	defer cancel()
	replies, answered := callMembers[result](ctx, s, protocol.TypeReturn, requests.members, requests.getBatch)
	for holder := range answered.All() {
		for index, reply := range replies[holder] {
			*destinations.batches[holder][index] = reply
		}
	}
	return results, applyResults(&requestTasks, &replies, answered, func(*Finding) {})
}

// finishReturn submits the command that follows from results.
func (s session) finishReturn(
	ctx context.Context, task *stripeTask, path string, value *register.Value, results *slotResults,
) {
	var failedSlots sharing.SlotSet
	for slot := range sharing.AllSlots.All() {
		if !results[slot].isSuccess {
			failedSlots = failedSlots.Add(slot)
		}
	}
	// With fewer copies, the fault is not that of single nodes, and no spare would help.
	hasMostCopies := placement.SlotsPerStripe-failedSlots.Count() >= placement.SharesPerStripe
	mayEnd := failedSlots == 0
	if hasMostCopies {
		for slot := range sharing.AllSlots.All() {
			holder := placement.NodeID{Group: s.Self.Group, Member: task.plan.Holders[slot]}
			s.recordReturn(holder, &results[slot])
			// The primary group repairs the one item whose holder cannot send it.
			mayEnd = mayEnd || failedSlots.Remove(slot) == 0 && s.refusals.isRefusing(holder, s.Runtime.GetTime())
		}
	}
	if mayEnd && s.Submit(ctx, path, value.NewHandoffEnd(task.status.Stripe.Index)) || failedSlots == 0 {
		return
	}
	if !hasMostCopies || !s.hasRefusingHome(&task.status) || !s.addReturnSpares(ctx, task.finding.getResolvedID()) {
		// A home refuses an item unless it knows of the handoff. An empty ballot informs
		// it, or shows this group that the handoff is over.
		s.Submit(ctx, path, register.Command{Kind: register.CommandFence})
	}
}

func (s session) serveReturn(ctx context.Context, requests []returnRequest) []result {
	if len(requests) > 0 && requests[0].isTakeover {
		return s.serveTakeover(ctx, requests)
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, returnSendTimeout)
	defer cancel()
	results := make([]result, len(requests))
	s.RunAll(len(requests), func(index int) {
		request := &requests[index]
		item, isPresent := s.Replica.GetItem(request.Key, request.WriteID)
		path, value := s.findCommittedWrite(request.WriteName)
		if !isPresent {
			return
		}
		defer clear(item.Data)
		if value == nil {
			return
		}
		// Any node can propose a state, so only the signed map may direct an item to a group.
		primary := s.Map.GetPrimaries(request.Key)[item.Stripe]
		location := &value.Locations[item.Stripe]
		// A member that is behind the owner must not report a copy in a former primary group.
		if request.primaryGroup == primary && location.PrimaryGroup == primary {
			results[index] = s.sendReturn(ctx, path, location, item, placement.NodeID{Group: primary, Member: request.receiver})
		}
	})
	return results
}

// sendReturn sends item to receiver, if that is reachable and is its home or a spare that location
// records for its slot. The result has a byteCount if it has tried.
func (s session) sendReturn(ctx context.Context, path string, location *register.StripeLocation, item *register.Item, receiver placement.NodeID) result {
	_, isPermitted := location.PrimarySpares.FindReceiver(item.Key, location.PrimaryGroup, item.Slot, func(node placement.NodeID) bool {
		return node == receiver
	})
	if !isPermitted || !s.IsReachable(receiver) || s.logReturn(ctx, receiver, item) != nil {
		return result{}
	}
	var vote register.Vote
	err := s.Call(ctx, receiver, &register.StoreRequest{PrepareRequest: register.PrepareRequest{Path: path}, Item: *item}, &vote)
	return result{isSuccess: err == nil && vote.IsReady, byteCount: uint32(len(item.Data))}
}
