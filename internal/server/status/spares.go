package status

import (
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// computeSpareMargin returns nil until every member of g has evaluated its stripes.
func (g *Group) computeSpareMargin() *int {
	if !g.IsScanComplete {
		return nil
	}
	// The counts omit the stripes that have as many spares as a new write.
	margin := len(g.Members) - placement.SlotsPerStripe
	for spareCount, stripeCount := range []uint64{g.NoSpareStripeCount, g.OneSpareStripeCount, g.TwoSpareStripeCount} {
		if stripeCount > 0 {
			margin = min(margin, spareCount)
		}
	}
	return &margin
}

// computeSpareMargins sets each SpareMargin.
func (r *Report) computeSpareMargins() {
	lowest, isKnown := placement.SpareCount, true
	for index := range r.Groups {
		group := &r.Groups[index]
		if group.SpareMargin = group.computeSpareMargin(); group.SpareMargin == nil {
			isKnown = false
		} else {
			lowest = min(lowest, *group.SpareMargin)
		}
	}
	if isKnown || lowest == 0 {
		r.SpareMargin = &lowest
	}
}

// LacksSpares reports whether the next death in g could leave an item without a spare.
func (g *Group) LacksSpares() bool { return g.SpareMargin != nil && *g.SpareMargin == 0 }

// DescribeState returns Problem, or else says that g is whole and what its spares allow.
func (g *Group) DescribeState() string {
	switch {
	case g.Problem != "":
		return g.Problem
	case g.UndecodableRetainedCount > 0:
		return fmt.Sprintf("%d stripes of retained versions are beyond local repair", g.UndecodableRetainedCount)
	case g.LacksSpares():
		return "whole, but " + describeLackOfSpares(g.NoSpareStripeCount)
	default:
		return "whole"
	}
}

// DescribeSpares returns a sentence that states SpareMargin, or that it is not known.
func (r *Report) DescribeSpares() string {
	switch {
	case r.SpareMargin == nil:
		return "the spare margin is unknown until every group serves and has checked its stripes"
	case *r.SpareMargin == 0:
		return "the next death may not be repaired: " + describeLackOfSpares(r.NoSpareStripeCount)
	default:
		return fmt.Sprintf("every stripe has at least %d of %d spares eligible", *r.SpareMargin, placement.SpareCount)
	}
}

func describeLackOfSpares(noSpareStripeCount uint64) string {
	if noSpareStripeCount == 0 {
		return fmt.Sprintf("%d absent members leave no spare", placement.SpareCount)
	}
	return fmt.Sprintf("%d stripes have no eligible spare until they are refreshed", noSpareStripeCount)
}
