package repair

import (
	"cmp"
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"

	"sharevault/internal/msglog"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
)

// loggedOrderCount orders share one lock of the message log, which is still short enough for others to spin.
const loggedOrderCount = 4

// serveRebuild rebuilds the items of orders on this member.
func (s session) serveRebuild(ctx context.Context, requester placement.MemberIndex, orders []Order) ([]result, error) {
	if _, err := io.ReadFull(s.Random, s.repairID[:]); err != nil {
		return nil, err
	}
	results := make([]result, len(orders))
	isRequested, requestedCount, commit := make([]bool, len(orders)), 0, new(msglog.RepairCommit)
	s.runEachOrder(orders, itemTables, func(index int) {
		order := &orders[index]
		order.isClaimed = false
		// An order of this member is from a fresh plan, and each helper validates it too.
		if order.Target.Member != s.Self.Member || requester != s.Self.Member && !s.mayReceive(order) ||
			s.setSpec(&commit.Spec, order).Validate() != nil {
			return
		}
		if results[index].isSuccess = s.Replica.HasItem(order.WriteID); !results[index].isSuccess {
			isRequested[index], requestedCount = true, requestedCount+1
		}
	})
	s.wireBytes = new(atomic.Int64)
	helpers := s.claimSlots(ctx, orders, isRequested, requester == s.Self.Member).
		createRequests(s.repairID, orders, isRequested)
	for member := range helpers.members.All() {
		helpers.requests[member].isOwnPlan = requester == s.Self.Member
	}
	s.intake.waitForOrders(ctx, requestedCount)
	replies, answered, speeds := s.fetchContributions(ctx, helpers)
	s.intake.recordOrders(requestedCount, int(s.wireBytes.Load()))
	if err := s.logReplies(orders, helpers, &replies); err != nil {
		return nil, err
	}
	waitForLog := s.MessageLog.StartSync()

	// The commit point. The target and 3 helpers are 4 members that had promised no
	// later epoch after the contributions arrived, so no later epoch was active.
	_, confirmed := callMembers[result](
		ctx,
		s,
		protocol.TypeConfirm,
		answered,
		func(placement.MemberIndex) []result { return nil },
	)
	computeItem := func(index int, buffer []byte) *register.Item {
		if !isRequested[index] {
			return nil
		}
		terms := make([]*contribution, 0, placement.SharesPerStripe)
		for helperIndex, helper := range orders[index].Helpers {
			term := helpers.findTerm(&replies, index, helperIndex, helper.Member)
			if confirmed.Contains(helper.Member) && term != nil {
				terms = append(terms, term)
			}
		}
		if len(terms) != len(orders[index].Helpers) {
			return nil
		}
		return s.commitSum(commit, buffer, &orders[index], terms, confirmed)
	}
	if err := waitForLog(ctx); err != nil {
		return nil, err
	}
	if !s.isCurrent() {
		return nil, ErrEpochMismatch
	}
	itemBuffer := make([]byte, replica.ItemBufferSize)
	s.runEachChange(len(orders), getOrderNames(orders), itemTables, func(index int) {
		if item := computeItem(index, itemBuffer); item != nil {
			if results[index].isSuccess = s.Replica.AddVerifiedItem(item) == nil; results[index].isSuccess {
				s.rebuiltCounts[len(orders[index].Helpers)].Add(1)
			}
			clear(item.Data)
		}
	})
	if len(results) > 0 {
		results[0].byteCount, results[0].speeds = uint32(s.wireBytes.Load()), &speeds
	}
	return results, s.Sync(ctx)
}

// fetchContributions returns a contribution for each order of each helper that answered.
func (s session) fetchContributions(ctx context.Context, helpers *helperRequests) (
	contributions [placement.GroupSize][]contribution, answered placement.MemberSet, speeds roundSpeeds,
) {
	s.durations = new(callDurations)
	getRequest := func(member placement.MemberIndex) []contributeRequest { return helpers.requests[member : member+1] }
	replies, answered := callMembers[contributeReply](ctx, s, protocol.TypeContribute, helpers.members, getRequest)
	for member := range answered.All() {
		if terms := replies[member][0].contributions; len(terms) == len(helpers.requests[member].orders) {
			contributions[member] = terms
		} else {
			answered = answered.Remove(member)
		}
	}
	// A helper with more orders than the mean is not slow for that.
	orderCount := 0
	for member := range helpers.members.All() {
		orderCount += len(helpers.requests[member].orders)
	}
	for member := range helpers.members.All() {
		load := float64(len(helpers.requests[member].orders)*helpers.members.Count()) / float64(orderCount)
		s.durations[member] = time.Duration(math.Ceil(float64(s.durations[member]) / max(load, 1)))
	}
	return contributions, answered, s.durations.compareSpeeds(helpers.members)
}

// logReplies logs the contributions that this member received, with those of one order in a row.
func (s session) logReplies(
	orders []Order,
	helpers *helperRequests,
	replies *[placement.GroupSize][]contribution,
) (err error) {
	if s.MessageLog == nil {
		return nil
	}
	materials, count := make([]msglog.Material, loggedOrderCount*placement.SharesPerStripe), 0
	s.runEach(len(orders), func(index int) {
		for helperIndex, helper := range orders[index].Helpers {
			if term := helpers.findTerm(replies, index, helperIndex, helper.Member); term != nil {
				s.describeContribution(&materials[count], &orders[index], helper.Member, term)
				count++
			}
		}
		if (index+1)%loggedOrderCount == 0 || index+1 == len(orders) {
			err, count = cmp.Or(err, s.MessageLog.AppendContributions(materials[:count])), 0
		}
	})
	return err
}

// commitSum logs and returns the sum of terms, or nil if it differs from the writer's digest.
// The item's data is in itemBuffer if that is large enough.
func (s session) commitSum(
	commit *msglog.RepairCommit,
	itemBuffer []byte,
	order *Order,
	terms []*contribution,
	confirmed placement.MemberSet,
) *register.Item {
	item := &register.Item{ItemHeader: register.ItemHeader{
		Key: order.Key, WriteID: order.WriteID, Stripe: order.Stripe, Slot: order.Target.Slot,
	}}
	summands, isConsistent := make([][]byte, len(terms), placement.SharesPerStripe), terms[0].metadata != nil
	var expectedHash metadataHash
	if metadata := terms[0].metadata; isConsistent {
		item.Birth, item.Digests, expectedHash = metadata.birth, metadata.digests, metadata.computeHash()
	}
	for index, term := range terms {
		summands[index] = term.data
		isConsistent = isConsistent && (index == 0 || term.metadataHash == expectedHash)
	}
	var err error
	item.Data, err = sharing.SumContributionsInto(itemBuffer, summands)
	for _, summand := range summands {
		clear(summand)
	}
	if err != nil || !isConsistent || !item.MatchesDigest() {
		s.digestMismatchCount.Add(1)
	} else if s.logCommit(commit, order, item, confirmed) == nil {
		return item
	}
	clear(item.Data)
	return nil
}
