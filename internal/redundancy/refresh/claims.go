package refresh

import (
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// checkClaims returns an error unless an operator may order spec under primaries.
//
// Invariant: nodes that collude with the dealer, one in each group, learn only the item of which each is the home in
// its primary group. They could solve a sum for any item that one of them claims and lacks, so no claim is taken on
// trust. A position fixes the slot of a home, but not that of a spare. A second helper of the same group fixes the
// stripe: it computes its term only for the item that it has, and the sum is random without that term. No record is
// evidence, because an operator runs ballots.
func checkClaims(key placement.KeyID, primaries [placement.StripeCount]placement.GroupID, spec *sharing.RelocationSpec) error {
	if target := spec.Target; target.Node.Group != primaries[target.Stripe] || !isHome(key, target) {
		return fmt.Errorf("node %v is not the home of slot %d of stripe %d", target.Node, target.Slot, target.Stripe)
	}
	for _, helper := range spec.Helpers {
		if !isHome(key, helper) {
			return fmt.Errorf("helper %v is not the home of slot %d", helper.Node, helper.Slot)
		}
		isConfirmed := len(spec.Helpers) == 1
		for _, other := range spec.Helpers {
			if other.Node.Group == helper.Node.Group && other.Stripe != helper.Stripe {
				return fmt.Errorf("helpers of group %d claim the stripes %d and %d", helper.Node.Group, helper.Stripe, other.Stripe)
			}
			isConfirmed = isConfirmed || other.Node.Group == helper.Node.Group && other.Node != helper.Node
		}
		if !isConfirmed {
			return fmt.Errorf("no second helper of group %d confirms that it holds stripe %d", helper.Node.Group, helper.Stripe)
		}
	}
	return nil
}

func isHome(key placement.KeyID, holder sharing.Holder) bool {
	return placement.GetPositions(key, holder.Node.Group).FindPosition(holder.Node.Member) == int(holder.Slot)
}
