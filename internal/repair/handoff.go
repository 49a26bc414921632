package repair

import (
	"context"
	"slices"

	"sharevault/internal/codec"
	"sharevault/internal/msglog"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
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
	stripe, isAwaited := a.findAwaitedStripe(key)
	return !isAwaited || a.hasReceivers(key, &stripe)
}

// findAwaitedStripe returns the stripe of key if this group holds it for the primary group of the cluster map.
func (a *Agent) findAwaitedStripe(key placement.KeyID) (stripe replica.Stripe, isAwaited bool) {
	stripe, isHeld := a.Replica.GetStripe(key)
	return stripe, isHeld && stripe.IsHandoff && a.Map.GetPrimaries(key)[stripe.Index] == stripe.PrimaryGroup
}

func (a *Agent) hasReceivers(key placement.KeyID, stripe *replica.Stripe) bool {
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
	isAvailable := func(node placement.NodeID) bool { return node.Group != stripe.PrimaryGroup || a.IsReachable(node) }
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
			s.Submit(ctx, record.Path, command)
			// The result must be in this node's record, from which the other members
			// learn it. A full disk can prevent that after a successful ballot.
			_, isHeld := s.Replica.GetStripe(task.status.Key)
			task.finding.IsComplete = !isHeld
		}
	})
	return byteCount
}

// returnedItem is the copy for the request at index.
type returnedItem struct {
	index   int
	request register.StoreRequest
}

// serveReturn holds the items of one batch in memory, however many names has.
func (s session) serveReturn(ctx context.Context, names []returnRequest) (results []result) {
	for batch := range slices.Chunk(names, returnBatchSize) {
		results = append(results, s.copyItems(ctx, batch)...)
	}
	return results
}

// copyItems logs the items for one receiver together.
func (s session) copyItems(ctx context.Context, names []returnRequest) []result {
	results, items := make([]result, len(names)), map[placement.NodeID][]*returnedItem{}
	var receivers []placement.NodeID
	s.runEach(len(names), func(index int) {
		receiver, item := s.prepareReturn(&names[index])
		if item == nil {
			return
		}
		if items[receiver] == nil {
			receivers = append(receivers, receiver)
		}
		item.index, items[receiver] = index, append(items[receiver], item)
	})
	s.RunAll(len(receivers), func(index int) { s.sendItems(ctx, receivers[index], items[receivers[index]], results) })
	return results
}

// prepareReturn returns no item unless this member may send one for name.
func (s session) prepareReturn(name *returnRequest) (receiver placement.NodeID, _ *returnedItem) {
	record, err := s.Replica.GetRecord(name.Key)
	if err != nil || record.Path == "" {
		return receiver, nil
	}
	item, isPresent := s.Replica.GetItem(name.Key, name.WriteID)
	if !isPresent {
		return receiver, nil
	}
	// Any node can propose a state, so only the signed map may direct an item to a group.
	value, primary := &record.Committed.State.Value, s.Map.GetPrimaries(name.Key)[item.Stripe]
	location := &value.Locations[item.Stripe]
	receiver, isFound := location.PrimarySpares.FindReceiver(name.Key, primary, item.Slot, s.IsReachable)
	// A member that is behind the owner must not report a copy in a former primary group.
	if !isFound || !value.IsCurrent(name.WriteID) || primary != name.primaryGroup || primary != location.PrimaryGroup {
		clear(item.Data)
		return receiver, nil
	}
	request := register.StoreRequest{PrepareRequest: register.PrepareRequest{Path: record.Path}, Item: *item}
	return receiver, &returnedItem{request: request}
}

// sendItems sets the results of items, and zeroes their data.
func (s session) sendItems(ctx context.Context, receiver placement.NodeID, items []*returnedItem, results []result) {
	sends := make([]msglog.Material, len(items))
	for index, item := range items {
		sends[index] = msglog.DescribeSentItem(msglog.PurposeReturn, receiver, &item.request.Item)
	}
	isLogged := s.MessageLog.LogRemoteSends(ctx, sends) == nil
	s.RunAll(len(items), func(index int) {
		item := items[index]
		defer clear(item.request.Item.Data)
		if isLogged {
			var vote register.Vote
			isStored := s.Call(ctx, receiver, &item.request, &vote) == nil && vote.IsReady
			results[item.index] = result{isSuccess: isStored, byteCount: uint32(len(item.request.Item.Data))}
		}
	})
}
