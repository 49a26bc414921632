package catchup

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// IsWitnessed reports whether two members of a primary group of key hold proposal. One of them is honest, so some
// node has permitted it, and every ballot that meets both adopts it.
func (s *Service) IsWitnessed(ctx context.Context, key placement.KeyID, proposal *register.Proposal) bool {
	clusterMap, claims := s.Map.Get(), []*claim{{Claim: newClaim(key, proposal)}}
	primaries, query := clusterMap.GetPrimaries(key), &pull{Service: s, donor: s.Self}
	var counts [placement.StripeCount]holderCount
	s.RunAll(len(primaries), func(stripe int) {
		if !clusterMap.IsRemoved(primaries[stripe]) {
			query.countHolders(ctx, primaries[stripe], claims, counts[stripe:stripe+1])
		}
	})
	return slices.ContainsFunc(counts[:], func(count holderCount) bool { return count.confirmed >= register.WitnessCount })
}
