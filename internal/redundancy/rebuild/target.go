package rebuild

import (
	"context"
	"crypto/subtle"
	"errors"
	"maps"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

var errNoActiveEpoch = errors.New("node is not in an active epoch")

// callNodes sends concurrent requests, and returns the replies of the nodes that
// answered and the errors of the others.
func callNodes[T any, P interface {
	*T
	codec.Message
}](ctx context.Context, call CallFunc, requests map[placement.NodeID]protocol.Request) (map[placement.NodeID]P, map[placement.NodeID]error) {
	replies, failures := map[placement.NodeID]P{}, map[placement.NodeID]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for node, request := range requests {
		calls.Go(func() {
			reply := P(new(T))
			err := call(ctx, node, request, reply)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[node] = err
			} else {
				replies[node] = reply
			}
		})
	}
	calls.Wait()
	return replies, failures
}

// computeSums collects the terms of this node's slots, and keeps the verified items
// in memory until the session closes.
func (s *Service) computeSums(ctx context.Context, request *SumRequest) (codec.Message, error) {
	var order *Order
	requests := map[placement.NodeID]protocol.Request{}
	err := s.useSession(request.ID, func(current *session) error {
		order = current.order
		for index := range order.Tasks {
			_, isTarget := order.Tasks[index].findSlot(s.self.Node)
			for _, source := range order.Tasks[index].Sources {
				if isTarget && current.participants[source.Node] != nil {
					requests[source.Node] = &ContributeRequest{request.OpenRequest}
				}
			}
		}
		return checkTarget(order, s.self)
	})
	if err != nil {
		return nil, err
	}
	if !s.IsActive() {
		return nil, errNoActiveEpoch
	}
	replies, _ := callNodes[Contributions](ctx, s.Call, requests) // A missing reply fails its tasks.
	if err := s.logReplies(ctx, request.ID, replies); err != nil {
		return nil, err
	}
	results, verified := &Results{Tasks: make([]Result, len(order.Tasks))}, map[int][]byte{}
	s.Gate.RunEach(len(order.Tasks), func(index int) {
		task := &order.Tasks[index]
		if slot, isTarget := task.findSlot(s.self.Node); isTarget {
			verified[index], results.Tasks[index] = verifySums(task, slot, takeTerms(task, replies))
		}
	})
	return results, s.useSession(request.ID, func(current *session) error {
		maps.Copy(current.verified, verified)
		return nil
	})
}

// takeTerms removes the terms of task from replies, and returns them by sum. It
// returns nil if one is missing.
func takeTerms(task *Task, replies map[placement.NodeID]*Contributions) (terms [][][]byte) {
	isComplete := true
	for _, sum := range task.sums {
		sumTerms := make([][]byte, len(sum))
		for index, source := range sum {
			if reply := replies[source.Node]; reply != nil && len(reply.Terms) > 0 {
				sumTerms[index], reply.Terms = reply.Terms[0], reply.Terms[1:]
			}
			isComplete = isComplete && len(sumTerms[index]) > 0
		}
		terms = append(terms, sumTerms)
	}
	if !isComplete {
		return nil
	}
	return terms
}

// verifySums returns the item if all sums are equal and match the digest of task.
func verifySums(task *Task, slot sharing.Slot, terms [][][]byte) ([]byte, Result) {
	if terms == nil {
		return nil, Result{}
	}
	item, err := sharing.SumContributions(terms[0])
	digest := sharing.HashItem(task.WriteID, int(task.Stripe), slot, item)
	isVerified := err == nil && (task.Digests == nil || task.Digests[slot] == digest)
	for _, sumTerms := range terms[1:] {
		other, err := sharing.SumContributions(sumTerms)
		isVerified = isVerified && err == nil && subtle.ConstantTimeCompare(item, other) == 1
		clear(other)
	}
	for _, sumTerms := range terms {
		for _, term := range sumTerms {
			clear(term)
		}
	}
	if !isVerified {
		clear(item)
		return nil, Result{Outcome: OutcomeMismatch}
	}
	return item, Result{Outcome: OutcomeVerified, Digest: digest}
}

// storeItems stores the verified items with their stripes' digests, and closes the session.
func (s *Service) storeItems(ctx context.Context, request *CloseRequest) (codec.Message, error) {
	defer s.closeSession(request.ID)
	results := &Results{Tasks: make([]Result, len(request.Digests))}
	if len(request.Digests) == 0 {
		return results, nil
	}
	var storedKeys []placement.KeyID
	storedCount := &s.operatorItemCount
	err := s.useSession(request.ID, func(current *session) error {
		if !s.IsActive() {
			return errNoActiveEpoch
		}
		if current.isAutomatic {
			storedCount = &s.automaticItemCount
		}
		for index, digests := range request.Digests {
			if data := current.verified[index]; digests != nil && data != nil && s.storeItem(current.order, index, digests, data) {
				results.Tasks[index].Outcome, storedKeys = OutcomeStored, append(storedKeys, current.order.Tasks[index].Key)
			}
		}
		return nil
	})
	if err == nil {
		err = s.Sync(ctx)
	}
	if err != nil {
		return nil, err
	}
	storedCount.Add(uint64(len(storedKeys)))
	for _, key := range storedKeys {
		s.OnStore(key)
	}
	return results, nil
}

// storeItem never changes which version is current. If a newer write commits after
// the check, the replica retires the item like any other.
func (s *Service) storeItem(order *Order, taskIndex int, digests *sharing.StripeDigests, data []byte) (isStored bool) {
	task := &order.Tasks[taskIndex]
	slot, _ := task.findSlot(s.self.Node)
	item := &register.Item{Digests: *digests, Data: data, ItemHeader: register.ItemHeader{
		Key: task.Key, WriteID: task.WriteID, Birth: task.Birth, Stripe: task.Stripe, Slot: slot,
	}}
	return (task.Digests == nil || *task.Digests == *digests) && s.isTaskValid(order, task) && s.Replica.AddRebuiltItem(item) == nil
}

// endHandoff changes nothing unless the write is kept and this group is its primary group.
func (s *Service) endHandoff(ctx context.Context, request *EndHandoffRequest) (codec.Message, error) {
	record, err := s.Replica.GetRecord(request.Key)
	if err != nil {
		return nil, err
	}
	value := record.Committed.State.FindWrite(request.WriteID)
	if value == nil {
		return &protocol.Empty{}, nil
	}
	location := &value.Locations[request.Stripe]
	isHandoff := location.IsHandedOff && location.PrimaryGroup == s.self.Node.Group
	if isHandoff && !s.Submit(ctx, record.Path, value.NewHandoffEnd(request.Stripe)) {
		return nil, errors.New("no write quorum accepted the end of a handoff")
	}
	return &protocol.Empty{}, nil
}
