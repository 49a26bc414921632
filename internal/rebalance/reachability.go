package rebalance

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/rpc"
)

// versionTimeout bounds the wait for the map versions of the nodes.
const versionTimeout = 10 * time.Second

// fetchVersions returns the map version of each of nodes that answers.
func (s *Session) fetchVersions(ctx context.Context, nodes []placement.NodeID) map[placement.NodeID]uint64 {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	versions := map[placement.NodeID]uint64{}
	var mutex sync.Mutex
	s.callNodes(nodes, func(node placement.NodeID) {
		if version, err := s.maps.FetchVersion(ctx, node); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			versions[node] = version
		}
	})
	return versions
}

// checkAnsweringSites returns an error unless versions has memberCount members of a group in at least
// half of the sites of clusterMap.
func checkAnsweringSites(clusterMap *placement.Map, versions map[placement.NodeID]uint64, memberCount int) error {
	var usedSites, answeringSites placement.SiteSet
	answerCounts := make([]int, len(clusterMap.Groups))
	for node := range clusterMap.AllNodes() {
		usedSites = usedSites.Add(clusterMap.GetSite(node.Group))
		if _, hasAnswered := versions[node]; hasAnswered {
			answerCounts[node.Group]++
		}
		if answerCounts[node.Group] >= memberCount {
			answeringSites = answeringSites.Add(clusterMap.GetSite(node.Group))
		}
	}
	siteCount, expectedCount := bits.OnesCount64(uint64(answeringSites)), (bits.OnesCount64(uint64(usedSites))+1)/2
	if siteCount < expectedCount {
		return fmt.Errorf("this machine reaches a group in %d sites, expected at least %d", siteCount, expectedCount)
	}
	return nil
}

// adoptMapOfNodes installs the latest map of the nodes, or fails if that is unknown. A successor
// of an earlier map would revert the changes since.
func (s *Session) adoptMapOfNodes(ctx context.Context) error {
	for {
		used := s.maps.Map.Get()
		nodes := slices.Collect(used.AllNodes())
		versions := s.fetchVersions(ctx, nodes)
		if latest, _ := s.maps.AdoptLaterMap(ctx, used, func(node placement.NodeID) uint64 { return versions[node] }); latest != used {
			continue
		}
		// One member of each group may lie.
		laterCounts := make([]int, len(used.Groups))
		for node := range used.AllNodes() {
			if versions[node] > used.Version {
				laterCounts[node.Group]++
			}
			if laterCounts[node.Group] > 1 {
				return fmt.Errorf("node %v has cluster map version %d, which too few nodes have confirmed", node, versions[node])
			}
		}
		memberCount := placement.MinActiveMemberCount
		if 2*len(versions) >= len(nodes) {
			// The groups may need new addresses to become active. Two members include an honest one.
			memberCount = 2
		}
		return checkAnsweringSites(used, versions, memberCount)
	}
}

// checkLossEvidence refuses next if the silence of its lost groups may be a fault of this
// machine's network: few remaining sites answer, or their nodes reach a lost group.
func (r *runner) checkLossEvidence(ctx context.Context, next *placement.Map) error {
	lost := r.listLostGroups(next)
	if r.IsForced || len(lost) == 0 {
		return nil
	}
	remaining := *next
	remaining.Groups = next.Groups[:len(r.current.Groups)]
	nodes := slices.Collect(remaining.AllNodes())
	versions := r.fetchVersions(ctx, nodes)
	if err := checkAnsweringSites(&remaining, versions, placement.MinActiveMemberCount); err != nil {
		return fmt.Errorf("cannot confirm that the groups %v are lost: %w; restore the connections, or pass --force", lost, err)
	}
	// Each remaining site has one prober.
	var sites placement.SiteSet
	probers := slices.DeleteFunc(nodes, func(node placement.NodeID) bool {
		site := remaining.GetSite(node.Group)
		if _, hasAnswered := versions[node]; !hasAnswered || sites.Contains(site) {
			return true
		}
		sites = sites.Add(site)
		return false
	})
	return r.probeLostGroups(ctx, probers, lost)
}

// probeLostGroups returns an error if two of probers reach 7 members of a group of lost. One may lie.
func (r *runner) probeLostGroups(ctx context.Context, probers []placement.NodeID, lost []placement.GroupID) error {
	witnessCounts := make([]atomic.Int32, len(lost))
	rpc.RunAll(len(lost), func(index int) {
		r.callNodes(probers, func(prober placement.NodeID) {
			var reply MeasureReply
			err := r.callNode(ctx, prober, &MeasureRequest{Targets: listMembers(lost[index : index+1])}, &reply)
			answers := slices.DeleteFunc(reply.Microseconds, func(roundTrip uint32) bool { return roundTrip == 0 })
			if err == nil && len(answers) >= placement.MinActiveMemberCount {
				witnessCounts[index].Add(1)
			}
		})
	})
	for index, group := range lost {
		if witnessCounts[index].Load() > 1 {
			return newServingGroupError(group)
		}
	}
	return context.Cause(ctx)
}
