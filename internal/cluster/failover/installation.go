package failover

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// installation makes a quorum hold one register at one instant, so that each later catch-up finds it.
type installation struct {
	*Worker
	clusterMap *placement.Map
	// quorum selects the groups: all if its phase changes the topology, and otherwise those of its topology, except
	// in a tolerable set of sites outside requiredSites.
	quorum        *suspension.State
	requiredSites placement.SiteSet
	isHeld        nodeFilter
	request       suspension.Request
}

// installRegister sends content twice, and counts the nodes that hold it in both replies of one life.
func (i *installation) installRegister(ctx context.Context, content suspension.Register) (isInstalled bool) {
	i.request.Register = content
	first, isInstalled := i.runPass(ctx, i.isHeld)
	if isInstalled {
		_, isInstalled = i.runPass(ctx, func(node placement.NodeID, status *suspension.Status) bool {
			earlier := first[node.Group][node.Member]
			return earlier != nil && earlier.IsReady && earlier.Life == status.Life &&
				i.isHeld(node, earlier) && i.isHeld(node, status)
		})
	}
	return isInstalled
}

func (i *installation) runPass(ctx context.Context, isCounted nodeFilter) (survey Survey, hasQuorum bool) {
	isQuorum := func(survey Survey) bool {
		isMissing := func(group placement.GroupID) bool {
			return survey.countMembers(group, isCounted) < placement.WriteMemberCount
		}
		if i.quorum.Phase.ChangesTopology() {
			return !hasPresentGroup(i.clusterMap, isMissing)
		}
		topology := &i.quorum.Topology
		required := topology.SelectGroups(i.clusterMap, i.requiredSites)
		return topology.IsTolerable(topology.SelectMissingSites(i.clusterMap, isMissing)) &&
			!hasPresentGroup(i.clusterMap, func(group placement.GroupID) bool {
				return required.Contains(group) && isMissing(group)
			})
	}
	survey = i.SurveyNodes(ctx, i.clusterMap, i.clusterMap.AllNodes(), &i.request, isQuorum)
	i.learnRegister(survey.GetWitnessed())
	return survey, isQuorum(survey)
}

// intersectsTopology reports whether the quorum includes a group of each quorum of the topology of previous.
func (i *installation) intersectsTopology(previous *suspension.State) bool {
	isPresent := func(group placement.GroupID) bool { return !i.clusterMap.IsRemoved(group) }
	return !i.quorum.Phase.ChangesTopology() || !previous.IsArmed() ||
		!previous.Topology.IsTolerable(previous.Topology.SelectSites(i.clusterMap, isPresent))
}
