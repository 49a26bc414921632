package campaign

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

// Region is a [Kill], [Pause] or [Partition] of all sites of one region. It is no default kind: only a round
// that outlasts failoverTarget tests the writes, and the next one waits for a healthy cluster.
const Region FaultKind = "region"

// failoverTarget is the time after which writes continue under the survival goal "region".
const failoverTarget = 15 * time.Second

// ListSelectableFaultKinds returns [AllFaultKinds] and [Region].
func ListSelectableFaultKinds() []FaultKind { return append(slices.Clone(AllFaultKinds), Region) }

// drawRegionFault returns a fault of the region of site.
func (p *planner) drawRegionFault(site int) Fault {
	kinds, region := []FaultKind{Kill, Pause, Partition}, p.clusterMap.Sites[site].Region
	fault := Fault{
		Kind: kinds[p.random.IntN(len(kinds))], Targets: []devcluster.Target{devcluster.NewRegionTarget(region)},
		isSite: true, isRegion: true,
	}
	for index, other := range p.clusterMap.Sites {
		if other.Region == region {
			fault.nodes = append(fault.nodes, newSiteFault(p.clusterMap, fault.Kind, index).nodes...)
		}
	}
	return fault
}

// maySuspendSites reports whether the faults of a round can leave a suspension, which closes only after it.
func (p *planner) maySuspendSites(faults []Fault) bool {
	hasRegionGoal := p.clusterMap.SurvivalGoal == placement.GoalRegion
	return slices.ContainsFunc(faults, func(fault Fault) bool { return fault.isRegion }) ||
		hasRegionGoal && len(faults) > 1
}

// canConfirmReads reports whether the active sites include the 3 that the survival goal "region" needs.
func (a *availability) canConfirmReads(clusterMap *placement.Map) bool {
	topology := suspension.PlanTopology(clusterMap)
	return topology == suspension.Topology{} || !topology.IsTolerable(a.activeSites)
}

// findPair returns the pair that a key has once the sites without a write quorum are suspended, or zero.
func (a *availability) findPair(clusterMap *placement.Map, key placement.KeyID) placement.Pair {
	topology := suspension.PlanTopology(clusterMap)
	failedSites := topology.SelectSites(clusterMap, func(group placement.GroupID) bool {
		return int(group) < len(a.workingMembers) && a.workingMembers[group].Count() < placement.WriteMemberCount
	})
	if failedSites == 0 || time.Since(a.startedAt) < failoverTarget || !topology.IsTolerable(failedSites) {
		return placement.Pair{}
	}
	return clusterMap.WithSuspension(1, topology.SelectGroups(clusterMap, failedSites)).GetPair(key.GetRange())
}
