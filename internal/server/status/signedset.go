package status

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// signedSetState says whether the tokens and the ID of the writer key can be read and changed. Each gateway
// request needs the former, and each put the latter.
type signedSetState struct {
	isReadable, isWritable bool
	// catchingUpCount counts the reachable nodes that do not count yet.
	catchingUpCount int
	// hasOutdatedVoters is true if the nodes store other voters than those of the map.
	hasOutdatedVoters bool
	// tolerance is that of reads of the set.
	tolerance Tolerance
}

// evaluateSignedSet applies the rule of an operation: it needs a quorum of each of the stored voters, of nodes
// that have caught up.
func (r *Report) evaluateSignedSet() signedSetState {
	state := signedSetState{isReadable: true, isWritable: true}
	states, counts := map[placement.GroupID][]signedset.NodeState{}, map[placement.GroupID]int{}
	for index := range r.Groups {
		group := &r.Groups[index]
		for _, node := range group.selectNodes(func(*Node) bool { return true }) {
			if states[group.ID] = append(states[group.ID], node.SignedSet); !node.SignedSet.IsCatchingUp {
				counts[group.ID]++
			} else {
				state.catchingUpCount++
			}
		}
	}
	countMembers := func(group placement.GroupID) int { return counts[group] }
	planned := signedset.PlanVoters(r.clusterMap)
	for index, voters := range signedset.ListRequiredVoters(r.clusterMap, states) {
		state.isReadable = state.isReadable && voters.IsReadQuorum(countMembers)
		state.isWritable = state.isWritable && voters.IsWriteQuorum(countMembers)
		state.hasOutdatedVoters = state.hasOutdatedVoters || !slices.Equal(voters, planned)
		if tolerance := computeReadTolerance(voters, maps.Clone(counts)); index == 0 {
			state.tolerance = tolerance
		} else {
			state.tolerance.lowerTo(tolerance)
		}
	}
	return state
}

// computeReadTolerance modifies counts, which has the members of each group that count.
func computeReadTolerance(voters signedset.Voters, counts map[placement.GroupID]int) Tolerance {
	countMembers := func(group placement.GroupID) int { return counts[group] }
	if !voters.IsReadQuorum(countMembers) {
		return Tolerance{}
	}
	// The heaviest voters fail first, and of those the ones with the fewest members.
	remaining := slices.SortedFunc(slices.Values(voters), func(a, b signedset.Voter) int {
		return cmp.Or(cmp.Compare(b.Weight, a.Weight), cmp.Compare(counts[a.Group], counts[b.Group]))
	})
	tolerance := Tolerance{SiteCount: -1, NodeCount: -1}
	for _, voter := range remaining {
		if counts[voter.Group] >= signedset.ReadMemberCount && voters.IsReadQuorum(countMembers) {
			tolerance.SiteCount++
			tolerance.NodeCount += counts[voter.Group] - signedset.ReadMemberCount + 1
			counts[voter.Group] = 0
		}
	}
	return tolerance
}

// limitAvailability lowers reads and writes to what the set permits. Reads of the library do not need it, so
// only their tolerance falls.
func (s signedSetState) limitAvailability(reads, writes *availability) {
	reads.tolerance.lowerTo(s.tolerance)
	writes.tolerance.lowerTo(s.tolerance)
	if !s.isReadable {
		writes.fraction = 0
	}
}

func (s signedSetState) listProblems() []Problem {
	problem := Problem{Action: "Restore sites until more than half of them answer:", Command: waitCommand}
	switch {
	case !s.isReadable:
		problem.State, problem.Text = StateDown, "Under half of the sites answer, so gateways refuse every request"
	case !s.isWritable:
		problem.State, problem.Text = StateAtRisk, "Too few sites answer to create or revoke a token"
	default:
		return nil
	}
	if s.catchingUpCount > 0 {
		problem.Details = append(problem.Details, "Not counted until the tokens are copied from other sites: "+
			formatQuantity(s.catchingUpCount, "restarted node"))
	}
	if s.hasOutdatedVoters {
		problem.Details = append(problem.Details, "The sites of an earlier cluster map still vote on tokens")
	}
	return []Problem{problem}
}
