package repair

import (
	"context"
	"slices"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

// returnRequest asks a holder to copy its item to the slot's home in primaryGroup.
type returnRequest struct {
	sharing.WriteName
	primaryGroup placement.GroupID
}

func (r *returnRequest) Code(c *codec.Codec) {
	r.WriteName.Code(c)
	codec.Uint(c, &r.primaryGroup)
}

// CanReturn reports whether the stripe of key is not handed off, or each slot has a
// home or recorded spare in the primary group that seems reachable. It is also true if the cluster map has
// another primary group, so that a ballot shows whether the record is still current.
func (a *Agent) CanReturn(key placement.KeyID) bool {
	stripe, isHeld := a.Replica.GetStripe(key)
	if !isHeld || !stripe.IsHandoff || a.Map.GetPrimaries(key)[stripe.Index] != stripe.PrimaryGroup {
		return true
	}
	for slot := range sharing.AllSlots.All() {
		if _, isFound := stripe.PrimarySpares.FindReceiver(key, stripe.PrimaryGroup, slot, a.IsReachable); !isFound {
			return false
		}
	}
	return true
}

// AddReturnSpares has the register name a spare of the primary group for each slot of a
// handed-off stripe that has no reachable receiver. It reports whether it submitted a change.
func (a *Agent) AddReturnSpares(ctx context.Context, key placement.KeyID) bool {
	record, err := a.Replica.GetRecord(key)
	if err != nil {
		return false
	}
	stripe, isHeld := a.Replica.GetStripe(key)
	// The members of the other groups count as available, so only this group's stripe changes.
	isAvailable := func(node placement.NodeID) bool {
		return node.Group != stripe.PrimaryGroup || a.IsReachable(node) && !a.refusals.isRefusing(node, a.Runtime.GetTime())
	}
	command, isChanged := register.AddSpares(key, &record.Committed.State.Value, register.Command{}, isAvailable)
	return isHeld && isChanged && a.Submit(ctx, record.Path, command)
}

// returnStripes has each holder copy its item to the slot's home in the primary
// group, and ends the handoff of each stripe whose 7 copies are durable. This is
// the one exchange of the package that sends items to another site.
func (s session) returnStripes(ctx context.Context, tasks []*stripeTask) (byteCount int) {
	var requests memberBatches[returnRequest]
	var requestTasks memberBatches[*stripeTask]
	var returning []*stripeTask
	for _, task := range tasks {
		if !s.CanReturn(task.status.Key) {
			continue
		}
		returning = append(returning, task)
		for _, holder := range task.plan.Holders {
			requests.addElement(holder, returnRequest{task.getWriteName(), task.status.Stripe.PrimaryGroup})
			requestTasks.addElement(holder, task)
		}
	}
	results, answered := callMembers[result](ctx, s, protocol.TypeReturn, requests.members, requests.getBatch)
	copyCounts := map[*Finding]int{}
	byteCount = applyResults(&requestTasks, &results, answered, func(finding *Finding) { copyCounts[finding]++ })
	// With fewer copies, the fault is not that of single homes, and no spare would help.
	hasMostCopies := func(task *stripeTask) bool { return copyCounts[task.finding] >= placement.SharesPerStripe }
	for holder := range answered.All() {
		for index, task := range requestTasks.batches[holder] {
			if hasMostCopies(task) {
				s.recordReturn(&task.status, sharing.Slot(slices.Index(task.plan.Holders[:], holder)), results[holder][index])
			}
		}
	}
	s.RunAll(len(returning), func(index int) {
		task := returning[index]
		task.finding.HasProgressed = false
		record, err := s.Replica.GetRecord(task.status.Key)
		if err == nil {
			// A home refuses an item unless it knows of the handoff. An empty ballot informs
			// it, or shows this group that the handoff is over.
			command := register.Command{Kind: register.CommandFence}
			if stripe := &task.status.Stripe; copyCounts[task.finding] == placement.SlotsPerStripe {
				command = record.Committed.State.NewHandoffEnd(stripe.Index)
			}
			mayUseSpares := hasMostCopies(task) && command.Kind == register.CommandFence
			if !mayUseSpares || !s.hasRefusingHome(&task.status) || !s.AddReturnSpares(ctx, task.status.Key) {
				s.Submit(ctx, record.Path, command)
			}
			// The result must be in this node's record, from which the other members
			// learn it. A full disk can prevent that after a successful ballot.
			_, isHeld := s.Replica.GetStripe(task.status.Key)
			task.finding.IsComplete = !isHeld
		}
	})
	return byteCount
}

func (s session) serveReturn(ctx context.Context, names []returnRequest) []result {
	results := make([]result, len(names))
	s.RunAll(len(names), func(index int) {
		name := names[index]
		item, isPresent := s.Replica.GetItem(name.Key, name.WriteID)
		record, err := s.Replica.GetRecord(name.Key)
		if !isPresent || err != nil || record.Path == "" {
			return
		}
		defer clear(item.Data)
		// Any node can propose a state, so only the signed map may direct an item to a group.
		value, primary := &record.Committed.State.Value, s.Map.GetPrimaries(name.Key)[item.Stripe]
		location := &value.Locations[item.Stripe]
		// A member that is behind the owner must not report a copy in a former primary group.
		if value.IsCurrent(name.WriteID) && primary == name.primaryGroup && primary == location.PrimaryGroup {
			results[index] = s.sendReturn(ctx, record.Path, location, item)
		}
	})
	return results
}

// sendReturn sends item to its reachable home and recorded spares in the primary group of location,
// until one stores it.
func (s session) sendReturn(ctx context.Context, path string, location *register.StripeLocation, item *register.Item) (outcome result) {
	var asked placement.MemberSet
	isCandidate := func(node placement.NodeID) bool { return !asked.Contains(node.Member) && s.IsReachable(node) }
	for !outcome.isSuccess {
		receiver, isFound := location.PrimarySpares.FindReceiver(item.Key, location.PrimaryGroup, item.Slot, isCandidate)
		if !isFound || s.logReturn(ctx, receiver, item) != nil {
			break
		}
		var vote register.Vote
		err := s.Call(ctx, receiver, &register.StoreRequest{PrepareRequest: register.PrepareRequest{Path: path}, Item: *item}, &vote)
		outcome = result{isSuccess: err == nil && vote.IsReady, byteCount: outcome.byteCount + uint32(len(item.Data))}
		asked = asked.Add(receiver.Member)
	}
	return outcome
}
