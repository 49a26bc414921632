package rebuild

import (
	"slices"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// computeTerms returns this helper's masked terms of the slots whose home is
// target. The request selects nothing: the order and the certificate of target do.
func (s *Service) computeTerms(target identity.Peer, request *ContributeRequest) (codec.Message, error) {
	reply := new(Contributions)
	return reply, s.useSession(request.ID, func(current *session) error {
		if err := checkTarget(current.order, target); err != nil {
			return err
		}
		for index := range current.order.Tasks {
			task := &current.order.Tasks[index]
			if slot, isTarget := task.findSlot(target.Node); isTarget {
				holder := sharing.Holder{Node: target.Node, Incarnation: target.Incarnation, Stripe: int(task.Stripe), Slot: slot}
				reply.Terms = append(reply.Terms, s.computeTaskTerms(current, task, holder)...)
			}
		}
		return nil
	})
}

// computeTaskTerms returns one term for each sum of task that has this node.
func (s *Service) computeTaskTerms(current *session, task *Task, target sharing.Holder) [][]byte {
	isSelf := func(source Source) bool { return source.Node == s.self.Node }
	sums := slices.DeleteFunc(task.listSums(), func(sum []Source) bool { return !slices.ContainsFunc(sum, isSelf) })
	terms := make([][]byte, len(sums))
	if len(sums) == 0 || !s.isTaskValid(current.order, task) {
		return terms
	}
	item, isPresent := s.Replica.GetItem(task.Key, task.WriteID)
	if !isPresent {
		return terms
	}
	defer clear(item.Data)
	if item.Birth != task.Birth || !item.MatchesDigest() {
		return terms
	}
	for index, sum := range sums {
		if slices.Contains(sum, Source{Node: s.self.Node, Stripe: item.Stripe, Slot: item.Slot}) {
			terms[index] = current.computeTerm(task, target, sum, s.self.Node, item.Data)
		}
	}
	return terms
}

// computeTerm returns nil if a helper has no key or the sum is invalid.
func (s *session) computeTerm(task *Task, target sharing.Holder, sum []Source, self placement.NodeID, share []byte) []byte {
	spec := &sharing.RebuildSpec{RebuildID: s.order.ID, WriteID: task.WriteID, Target: target}
	for _, source := range sum {
		helper := s.participants[source.Node]
		if helper == nil {
			return nil
		}
		spec.Helpers = append(spec.Helpers, sharing.Holder{Node: source.Node, Incarnation: helper.incarnation, Stripe: int(source.Stripe), Slot: source.Slot})
	}
	term, err := sharing.ComputeRebuildContribution(spec, self, share, func(node placement.NodeID) [32]byte { return s.participants[node].pairwiseKey })
	if err != nil {
		return nil
	}
	return term
}
