package suspension

import "github.com/wayward-custody/sharevault/internal/core/placement"

// UnmergedSets holds the sites of earlier suspensions whose merge a later outage has prevented, latest first. Their
// groups vote.
//
// Invariant: the two groups that an unmerged pair has omitted are in one element, or in [State.Sites]. They may lack its
// writes, so they are no pair. Two elements and those sites cover three regions.
type UnmergedSets [2]placement.SiteSet

// GetSites returns the union of u.
func (u UnmergedSets) GetSites() placement.SiteSet { return u[0] | u[1] }

// addSuspension returns u after the suspension of next has followed that of previous. It unites the earliest sets if
// they are too many, which costs only availability.
func (u UnmergedSets) addSuspension(previous, next placement.SiteSet) (result UnmergedSets) {
	count := 0
	for _, sites := range []placement.SiteSet{previous, u[0], u[1]} {
		if sites&^next != 0 {
			result[min(count, len(result)-1)] |= sites
			count++
		}
	}
	return result
}
