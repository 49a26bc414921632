package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// describeTerms returns the records of the terms in the reply of helper to target, one of which is this node.
func (s *Service) describeTerms(
	current *session, helper, target identity.Peer, reply *Contributions,
) (records []msglog.Material) {
	material := msglog.Material{Purpose: msglog.PurposeRebuild, Peer: helper}
	if material.IsSent = helper.Node == s.self.Node; material.IsSent {
		material.Peer = target
	}
	termIndex := -1
	for index := range current.order.Tasks {
		task := &current.order.Tasks[index]
		slot, isTarget := task.findSlot(target.Node)
		if !isTarget {
			continue
		}
		holder := sharing.Holder{Node: target.Node, Incarnation: target.Incarnation, Stripe: int(task.Stripe), Slot: slot}
		for _, sum := range task.listHelperSums(helper.Node) {
			if termIndex++; termIndex >= len(reply.Terms) || len(reply.Terms[termIndex]) == 0 {
				continue
			}
			source := sum[slices.IndexFunc(sum, func(source Source) bool { return source.Node == helper.Node })]
			material.WriteID, material.Stripe, material.Slot = task.WriteID, source.Stripe, source.Slot
			material.Form, material.Rebuild = reply.Forms[termIndex], *current.getSpec(task, holder, sum)
			material.SetPayload(reply.Terms[termIndex])
			records = append(records, material)
		}
	}
	return records
}

// logReplies returns once the records of the terms that this target received are durable.
func (s *Service) logReplies(ctx context.Context, id OrderID, replies map[placement.NodeID]*Contributions) error {
	var records []msglog.Material
	err := s.useSession(id, func(current *session) error {
		for node, reply := range replies {
			helper := identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: current.participants[node].incarnation}
			records = append(records, s.describeTerms(current, helper, s.self, reply)...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Consecutive records of one sum share its spec in the log.
	slices.SortFunc(records, func(a, b msglog.Material) int {
		return cmp.Or(bytes.Compare(a.WriteID[:], b.WriteID[:]), bytes.Compare(a.SpecDigest[:], b.SpecDigest[:]))
	})
	err = s.MessageLog.AppendContributionsIf(records, nil)
	if err != nil {
		return err
	}
	return s.MessageLog.Sync(ctx)
}
