package suspension

import "github.com/wayward-custody/sharevault/internal/core/placement"

// Holders describes some of the primary groups of a key range, by stripe. Reads, recoveries, the consent prompts and
// the status all decide by it whether those groups have the latest write.
type Holders struct {
	// Groups have every acknowledged write that they recorded.
	Groups placement.StripeSet
	// MaybeSuspended includes each of Groups that confirmed evidence does not show to be unsuspended.
	MaybeSuspended placement.StripeSet
}

// CountFewest returns the fewest of h.Groups that hold an acknowledged write. At 0, only other groups may have it.
//
// Invariant: an acknowledged write misses one primary group at most, or else two that are both suspended.
func (h Holders) CountFewest() int {
	missingCount := max(placement.StripeCount-placement.WriteGroupCount,
		min((h.Groups&h.MaybeSuspended).Count(), placement.SuspendedStripeCount))
	return max(h.Groups.Count()-missingCount, 0)
}
