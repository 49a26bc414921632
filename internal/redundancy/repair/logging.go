package repair

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// describeContribution overwrites material with term, which helper computed for order, and reuses its
// memory. This member is either helper or the target.
func (s session) describeContribution(material *msglog.Material, order *Order, helper Holder, term *contribution) {
	s.setSpec(&material.Repair, order)
	material.Purpose, material.WriteID, material.Form = msglog.PurposeRepair, order.WriteID, term.form
	material.Stripe, material.Slot, material.Peer = order.Stripe, helper.Slot, s.getPeer(helper.Member)
	if material.IsSent = helper.Member == s.Self.Member; material.IsSent {
		material.Peer = s.getPeer(order.Target.Member)
	}
	material.SetPayload(term.data)
}

// logContribution logs term, which this member computed from its item at slot, unless it is a
// refusal. material is working memory.
func (s session) logContribution(material *msglog.Material, order *Order, slot sharing.Slot, term *contribution) error {
	if s.MessageLog == nil || len(term.data) == 0 {
		return nil
	}
	s.describeContribution(material, order, Holder{Member: s.Self.Member, Slot: slot}, term)
	return s.MessageLog.AppendMaterialIf(material, s.isCurrent)
}

// logReplies logs the contributions that this member received. Those of one order are consecutive, so
// that they share its fields in the log.
func (s session) logReplies(orders []Order, exchange *helperExchange) (err error) {
	if s.MessageLog == nil {
		return nil
	}
	materials := make([]msglog.Material, placement.SharesPerStripe)
	s.runEach(len(orders), func(index int) {
		count := 0
		for helperIndex, helper := range orders[index].Helpers {
			if term := exchange.findReply(index, helperIndex, helper.Member); term != nil && len(term.data) > 0 {
				s.describeContribution(&materials[count], &orders[index], helper, term)
				count++
			}
		}
		if count > 0 && err == nil {
			err = s.MessageLog.AppendContributionsIf(materials[:count], nil)
		}
	})
	return err
}

func (s session) getPeer(member placement.MemberIndex) identity.Peer {
	return identity.Peer{Role: identity.RoleNode, Node: placement.NodeID{Group: s.Self.Group, Member: member}, Incarnation: s.view.Incarnations[member]}
}

// logCommit fails once this member has promised a later epoch, so that the order
// of its log shows the commit inside the epoch. item must match its digest.
// commit is working memory.
func (s session) logCommit(commit *msglog.RepairCommit, order *Order, item *register.Item, confirmed placement.MemberSet) error {
	*commit = msglog.RepairCommit{
		Spec: *s.setSpec(&commit.Spec, order), Confirmed: confirmed, Digest: msglog.Digest(item.Digests[item.Slot][:]),
	}
	return s.MessageLog.AppendRepairCommitIf(commit, s.isCurrent)
}

// logReturn returns once the record of sending item to home is durable.
func (s session) logReturn(ctx context.Context, home placement.NodeID, item *register.Item) error {
	return s.MessageLog.LogRemoteSends(ctx,
		[]msglog.Material{msglog.DescribeSentItem(msglog.PurposeReturn, home, item)})
}
