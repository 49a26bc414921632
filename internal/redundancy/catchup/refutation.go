package catchup

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// A signature of an expired or revoked key does not show when it was made. The proposal may be a
// liar's, or one from before that time which is chosen and has no witness in the donor's group.
// The voters of its key decide: it is kept if two members of a group hold it. Otherwise the node drops it, or
// abstains; see [register.Record.IsAbstaining].
//
// Invariant: it is dropped only if no proposal above those of this node can have an accept quorum. That it has
// none itself is not enough, because it may have replaced the donor's vote for one that has. model/refutation.pml
// checks this.
//
// A pull from another group drops it already if no such proposal can have a write quorum, as a rollback may. One
// donor could otherwise make every voter of a recovering cluster abstain, which no ballot would end.

// holderCount counts the members of one group that hold a proposal, and those that have voted for none above its
// [claim.knownBallot].
type holderCount struct{ confirmed, excluded int }

// excludingMemberCount members of a group, of which one may lie, show that fewer than 7 have voted.
const excludingMemberCount = placement.GroupSize - placement.MinActiveMemberCount + register.WitnessCount

// refuteClaims sets isRefuted or isUnconfirmed in each of claims that no two members of a group hold.
func (p *pull) refuteClaims(ctx context.Context, claims []*claim) {
	clusterMap, claimsByGroup := p.Map.Get(), map[placement.GroupID][]*claim{}
	for _, c := range claims {
		for _, group := range listVotingGroups(clusterMap, c.Key.GetRange()) {
			claimsByGroup[group] = append(claimsByGroup[group], c)
		}
	}
	counts := make([][]holderCount, len(clusterMap.Groups))
	p.RunAll(len(counts), func(index int) {
		group := placement.GroupID(index)
		counts[group] = make([]holderCount, len(claimsByGroup[group]))
		if len(counts[group]) > 0 && !clusterMap.IsRemoved(group) {
			p.countHolders(ctx, group, claimsByGroup[group], counts[group])
		}
	})
	possibleGroupCounts, writeGroupCounts, isWitnessed := map[*claim]int{}, map[*claim]int{}, map[*claim]bool{}
	for group, groupClaims := range claimsByGroup {
		for index, c := range groupClaims {
			count := counts[group][index]
			isWitnessed[c] = isWitnessed[c] || count.confirmed >= register.WitnessCount
			if placement.GroupSize-count.excluded >= placement.AcceptMemberCount {
				possibleGroupCounts[c]++
			}
			if count.excluded < excludingMemberCount {
				writeGroupCounts[c]++
			}
		}
	}
	for _, c := range claims {
		isPossible := possibleGroupCounts[c] >= placement.AcceptGroupCount &&
			(p.donor.Group == p.Self.Group || writeGroupCounts[c] >= placement.WriteGroupCount) &&
			register.LimitFloor(c.proposal.Ballot.Time, p.getWallTime()) != 0 // No worker would exceed its ballot.
		c.isRefuted, c.isUnconfirmed = !isWitnessed[c] && !isPossible, !isWitnessed[c] && isPossible
	}
}

// raiseKnownBallots adds the confirmed proposals of each record, which the node is about to merge.
func raiseKnownBallots(claims []claim) {
	for index := 1; index < len(claims); index++ {
		previous, c := &claims[index-1], &claims[index]
		if previous.recordIndex != c.recordIndex || previous.proposal == nil {
			continue
		}
		c.knownBallot = previous.knownBallot
		if previous.isConfirmed() && previous.proposal.Ballot.IsAbove(c.knownBallot) {
			c.knownBallot = previous.proposal.Ballot
		}
	}
}

// listVotingGroups returns the primary groups of a key range, and the source of its unfinished move.
func listVotingGroups(clusterMap *placement.Map, index placement.RangeIndex) []placement.GroupID {
	groups := slices.Clone(clusterMap.Ranges[index][:])
	if move, isMoving := clusterMap.FindMove(index); isMoving {
		groups = append(groups, move.From)
	}
	return groups
}

// countHolders fills counts, which is indexed like claims. This node and the donor are never excluded:
// the first may have lost its vote, and the second has claimed it.
func (p *pull) countHolders(ctx context.Context, group placement.GroupID, claims []*claim, counts []holderCount) {
	request := &ConfirmRequest{Claims: make([]Claim, len(claims))}
	for index, c := range claims {
		request.Claims[index] = c.Claim
		request.Claims[index].KnownBallot = &c.knownBallot
	}
	var replies [placement.GroupSize]ConfirmReply
	p.RunAll(len(replies), func(member int) {
		voter := placement.NodeID{Group: group, Member: placement.MemberIndex(member)}
		if voter == p.Self || voter == p.donor || p.Call(ctx, voter, request, &replies[member]) != nil || len(replies[member].Supports) != len(claims) {
			replies[member].Supports = nil
		}
	})
	for _, reply := range replies {
		for index, support := range reply.Supports {
			switch support {
			case SupportNone:
				counts[index].excluded++
			case SupportAccepted, SupportCommitted:
				counts[index].confirmed++
			default:
			}
		}
	}
}
