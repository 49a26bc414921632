package repair

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A batch whose items have at most maxSmallRebuildBytes mostly waits for round trips. Up to
// maxSmallRebuildCount run beside the large ones, which together with them fit in the store's write queue.
const (
	maxSmallRebuildBytes = 512 << 10
	maxSmallRebuildCount = 16
)

// chooseRebuildSlots returns the semaphore for orders, or nil if there is none.
func (a *Agent) chooseRebuildSlots(orders []Order) timing.Signal {
	byteCount := 0
	for index := range orders {
		byteCount += int(cmp.Or(orders[index].sizeLimit, sharing.MaxItemSize))
	}
	if byteCount <= maxSmallRebuildBytes {
		return a.smallRebuildSlots
	}
	return a.RebuildSlots
}

// helperExchange holds the requests of one batch of orders to their helpers, and the replies.
type helperExchange struct {
	memberBatches[Order]
	// indexes holds, for each order, 1 plus its index in the request to each of its helpers, or else 0.
	indexes [][placement.SharesPerStripe]int32
	replies [placement.GroupSize][]contribution
}

// findReply returns the answer of member, the helper at helperIndex, to the order at index, or nil.
func (e *helperExchange) findReply(index, helperIndex int, member placement.MemberIndex) *contribution {
	// An order from another member may name any number of helpers.
	if helperIndex >= placement.SharesPerStripe || e.indexes[index][helperIndex] == 0 || e.replies[member] == nil {
		return nil
	}
	return &e.replies[member][e.indexes[index][helperIndex]-1]
}

// serveRebuild rebuilds the items of orders on this member.
func (s session) serveRebuild(ctx context.Context, requester placement.MemberIndex, orders []Order) ([]result, error) {
	if slots := s.chooseRebuildSlots(orders); slots != nil {
		if !s.Runtime.WaitForSignal(ctx, slots, timing.NoTimeout) {
			return nil, ctx.Err()
		}
		defer s.Runtime.SendSignal(slots)
	}
	id := new(repairID)
	if _, err := io.ReadFull(s.Random, id[:]); err != nil {
		return nil, err
	}
	s.repairID = *id
	results, itemBuffer := make([]result, len(orders)), make([]byte, replica.ItemBufferSize)
	isRequested, requestedCount, commit := make([]bool, len(orders)), 0, new(msglog.RepairCommit)
	s.runEachOrder(orders, itemTables, func(index int) {
		order := &orders[index]
		order.repairID, order.isClaimed, order.attestations = nil, false, nil
		// An order of this member is from a fresh plan, and each helper validates it too.
		if order.Target.Member != s.Self.Member || requester != s.Self.Member && !s.mayReceive(order) || s.setSpec(&commit.Spec, order).Validate() != nil {
			return
		}
		results[index].isSuccess = s.Replica.HasItem(order.WriteID) &&
			s.Replica.VerifyItem(order.Key, order.WriteID, itemBuffer)
		if !results[index].isSuccess {
			isRequested[index], requestedCount = true, requestedCount+1
		}
	})
	s.wireBytes = new(atomic.Int64)
	exchange := s.claimSlots(ctx, orders, isRequested).createRequests(id, orders, isRequested)
	s.intake.waitForOrders(ctx, requestedCount)
	replies, answered := callMembers[contribution](ctx, s, protocol.TypeContribute, exchange.members, exchange.getBatch)
	exchange.replies = replies
	s.intake.recordOrders(requestedCount, int(s.wireBytes.Load()))
	if err := s.logReplies(orders, exchange); err != nil {
		return nil, err
	}
	waitForLog := s.MessageLog.StartSync()

	// The commit point. The target and 3 helpers are 4 members that had promised no
	// later epoch after the contributions arrived, so no later epoch was active.
	_, confirmed := callMembers[result](ctx, s, protocol.TypeConfirm, answered, func(placement.MemberIndex) []result { return nil })
	computeItem := func(index int, buffer []byte) *register.Item {
		if !isRequested[index] {
			return nil
		}
		terms := make([]*contribution, 0, placement.SharesPerStripe)
		for helperIndex, helper := range orders[index].Helpers {
			if !confirmed.Contains(helper.Member) {
				continue
			}
			term := exchange.findReply(index, helperIndex, helper.Member)
			if results[index].itemSize = max(results[index].itemSize, term.itemSize); len(term.data) > 0 {
				terms = append(terms, term)
			}
		}
		if len(terms) != len(orders[index].Helpers) {
			return nil
		}
		item, isMismatch := s.commitSum(commit, buffer, &orders[index], terms, confirmed)
		results[index].isMismatch = isMismatch
		return item
	}
	if err := waitForLog(ctx); err != nil {
		return nil, err
	}
	if !s.isCurrent() {
		return nil, ErrEpochMismatch
	}
	s.runEachOrder(orders, holdingTables, func(index int) {
		if item := computeItem(index, itemBuffer); item != nil {
			results[index].isSuccess = s.Replica.AddVerifiedItem(item, orders[index].path) == nil
			if results[index].isSuccess {
				s.rebuiltCounts[len(orders[index].Helpers)].Add(1)
			}
			clear(item.Data)
		}
	})
	if len(results) > 0 {
		results[0].byteCount = uint32(s.wireBytes.Load())
	}
	return results, s.Sync(ctx)
}

// commitSum logs and returns the sum of terms, or nil if it differs from the writer's digest.
// The item's data is in itemBuffer if that is large enough.
func (s session) commitSum(commit *msglog.RepairCommit, itemBuffer []byte, order *Order, terms []*contribution, confirmed placement.MemberSet,
) (item *register.Item, isMismatch bool) {
	item = &register.Item{ItemHeader: register.ItemHeader{
		Key: order.Key, WriteID: order.WriteID, Stripe: order.Stripe, Slot: order.Target.Slot,
	}}
	summands := make([][]byte, len(terms), placement.SharesPerStripe)
	isConsistent, expectedHash := parseMetadata(terms[0].metadata, item), hashMetadata(terms[0].metadata)
	for index, term := range terms {
		summands[index] = term.data
		isConsistent = isConsistent && (index == 0 || bytes.Equal(term.metadata, expectedHash[:]))
	}
	var err error
	item.Data, err = sharing.SumContributionsInto(itemBuffer, summands)
	for _, summand := range summands {
		clear(summand)
	}
	if isMismatch = err != nil || !isConsistent || !item.MatchesDigest(); isMismatch {
		s.digestMismatchCount.Add(1)
	} else if s.logCommit(commit, order, item, confirmed) == nil {
		return item, false
	}
	clear(item.Data)
	return nil, isMismatch
}
