package rebuild

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// computeTerms returns this helper's masked terms of the slots whose home is
// target. The request selects nothing: the order and the certificate of target do.
func (s *Service) computeTerms(ctx context.Context, target identity.Peer, request *ContributeRequest) (codec.Message, error) {
	reply := new(Contributions)
	var records []msglog.Material
	err := s.useSession(request.ID, func(current *session) error {
		if err := checkTarget(current.order, target); err != nil {
			return err
		}
		s.Gate.RunEach(len(current.order.Tasks), func(index int) {
			task := &current.order.Tasks[index]
			if slot, isTarget := task.findSlot(target.Node); isTarget {
				holder := sharing.Holder{Node: target.Node, Incarnation: target.Incarnation, Stripe: int(task.Stripe), Slot: slot}
				terms, forms := s.computeTaskTerms(current, task, holder)
				reply.Terms, reply.Forms = append(reply.Terms, terms...), append(reply.Forms, forms...)
			}
		})
		records = s.describeTerms(current, s.self, target, reply)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return reply, s.MessageLog.LogRemoteSends(ctx, records)
}

// computeTaskTerms returns one term for each sum of task that has this node.
func (s *Service) computeTaskTerms(current *session, task *Task, target sharing.Holder) ([][]byte, []sharing.Form) {
	sums := task.listHelperSums(s.self.Node)
	terms, forms := make([][]byte, len(sums)), make([]sharing.Form, len(sums))
	if len(sums) == 0 || !s.isTaskValid(current.order, task) {
		return terms, forms
	}
	item, isPresent := s.Replica.GetItem(task.Key, task.WriteID)
	if !isPresent {
		return terms, forms
	}
	defer clear(item.Data)
	if item.Birth != task.Birth || !item.MatchesDigest() {
		return terms, forms
	}
	for index, sum := range sums {
		if slices.Contains(sum, Source{Node: s.self.Node, Stripe: item.Stripe, Slot: item.Slot}) {
			terms[index], forms[index] = current.computeTerm(task, target, sum, s.self.Node, item.Data)
		}
	}
	return terms, forms
}

// listHelperSums returns the sums of t that have helper.
func (t *Task) listHelperSums(helper placement.NodeID) [][]Source {
	isHelper := func(source Source) bool { return source.Node == helper }
	return slices.DeleteFunc(slices.Clone(t.sums), func(sum []Source) bool {
		return !slices.ContainsFunc(sum, isHelper)
	})
}

// getSpec returns the spec of sum. A helper without a key has incarnation 0.
func (s *session) getSpec(task *Task, target sharing.Holder, sum []Source) *sharing.RebuildSpec {
	spec := &sharing.RebuildSpec{RebuildID: s.order.ID, WriteID: task.WriteID, Target: target}
	for _, source := range sum {
		holder := sharing.Holder{Node: source.Node, Stripe: int(source.Stripe), Slot: source.Slot}
		if helper := s.participants[source.Node]; helper != nil {
			holder.Incarnation = helper.incarnation
		}
		spec.Helpers = append(spec.Helpers, holder)
	}
	return spec
}

// computeTerm returns nil if a helper has no key or the sum is invalid.
func (s *session) computeTerm(task *Task, target sharing.Holder, sum []Source, self placement.NodeID, share []byte) ([]byte, sharing.Form) {
	if slices.ContainsFunc(sum, func(source Source) bool { return s.participants[source.Node] == nil }) {
		return nil, sharing.Form{}
	}
	getPairwiseKey := func(node placement.NodeID) [32]byte { return s.participants[node].pairwiseKey }
	term, form, err := sharing.ComputeRebuildContribution(s.getSpec(task, target, sum), self, share, getPairwiseKey)
	if err != nil {
		return nil, sharing.Form{}
	}
	return term, form
}
