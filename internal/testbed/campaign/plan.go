package campaign

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

const (
	// maxDestroyedMemberCount is the fault model's limit on members of one group
	// whose disks are destroyed and not yet repaired.
	maxDestroyedMemberCount = 2
	maxRoundFaultCount      = 2
	// maxRackCount bounds a fault of several racks.
	maxRackCount = 6
)

// round is a set of faults on disjoint nodes that are in force together.
type round struct {
	// requiresHealth delays the round until earlier disk losses are repaired.
	requiresHealth bool
	faults         []Fault
	// holdDuration is the time with the faults, recoveryDuration the time after.
	holdDuration, recoveryDuration time.Duration
}

// planner draws rounds. The sequence depends only on the seed, map and options.
type planner struct {
	random     *rand.Rand
	clusterMap *placement.Map
	kinds      []FaultKind
	interval   time.Duration
	destroyed  memberSets
	// mayBeSuspended is true if the previous round can have left a suspension.
	mayBeSuspended bool
}

func newPlanner(clusterMap *placement.Map, options *Options) *planner {
	return &planner{
		random: rand.New(rand.NewPCG(options.Seed, planStream)), clusterMap: clusterMap,
		kinds: options.FaultKinds, interval: options.RoundInterval, destroyed: memberSets{},
	}
}

func (p *planner) drawRound() round {
	drawDuration := func(mean float64) time.Duration {
		return time.Duration(float64(p.interval) * mean * (0.1 + 1.8*p.random.Float64()))
	}
	next := round{holdDuration: drawDuration(0.6), recoveryDuration: drawDuration(0.4)}
	affected, destroyedInRound := memberSets{}, memberSets{}
	site := p.drawSite()
	for range 1 + p.random.IntN(maxRoundFaultCount) {
		fault := p.drawFault(site)
		if slices.ContainsFunc(fault.nodes, func(node placement.NodeID) bool { return affected[node.Group].Contains(node.Member) }) {
			continue
		}
		if fault.Kind.isSlowdown() {
			fault.limits = p.drawLimits(fault.Kind)
		}
		if fault.Kind.isDestructive() {
			if p.destroyed.getMaxCountWith(fault.nodes) > maxDestroyedMemberCount {
				next.requiresHealth, p.destroyed = true, maps.Clone(destroyedInRound)
			}
			p.destroyed.addNodes(fault.nodes)
			destroyedInRound.addNodes(fault.nodes)
		}
		affected.addNodes(fault.nodes)
		next.faults = append(next.faults, fault)
		// Faults in one site overlap in its groups' epochs and repairs.
		if p.random.IntN(3) > 0 {
			site = p.drawSite()
		}
	}
	next.requiresHealth, p.mayBeSuspended = next.requiresHealth || p.mayBeSuspended, p.maySuspendSites(next.faults)
	return next
}

// drawSite returns a site with an active group.
func (p *planner) drawSite() int {
	for {
		if site := p.random.IntN(len(p.clusterMap.Sites)); p.clusterMap.CountActiveGroups(site) > 0 {
			return site
		}
	}
}

// A fault destroys at most one member per group, so a round stays in the model.
const _ = uint(maxDestroyedMemberCount - maxRoundFaultCount)

func (p *planner) drawFault(site int) Fault {
	kind := p.kinds[p.random.IntN(len(p.kinds))]
	if kind == Region {
		return p.drawRegionFault(site)
	}
	groups := p.clusterMap.ListSiteGroups(site)
	groupIndex := p.random.IntN(len(groups))
	for p.clusterMap.IsRemoved(groups[groupIndex]) {
		groupIndex = (groupIndex + 1) % len(groups)
	}
	racks, scope := p.random.Perm(placement.GroupSize), p.random.IntN(4)
	switch {
	case scope == 0 || kind == Rollback || kind == Corrupt:
		return newNodeFault(p.clusterMap, kind, devcluster.Node{Site: site, Group: groupIndex, Member: racks[0]})
	case scope == 1 || kind.isDestructive():
		return newRackFault(p.clusterMap, kind, site, racks[0])
	case scope == 2:
		return newSiteFault(p.clusterMap, kind, site)
	default:
		return newRackFault(p.clusterMap, kind, site, racks[:2+p.random.IntN(maxRackCount-1)]...)
	}
}
