package rebalance

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const callTimeout = 25 * time.Second

func (r *runner) callNode(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return r.call(ctx, node, request, reply)
}

func (s *Session) callPool(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	return rpc.CallNode(ctx, s.maps.Pool, node, transport.PriorityBackground, request, reply)
}

func (s *Session) isPeerReachable(node placement.NodeID) bool {
	return s.maps.Pool.GetPeerState(node).IsReachable
}

// callScan returns the reply of node if that has the run's map.
func (r *runner) callScan(ctx context.Context, node placement.NodeID, request *ScanRequest) (*ScanReply, error) {
	reply := new(ScanReply)
	err := r.callNode(ctx, node, request, reply)
	if err == nil && reply.MapVersion != r.current.Version {
		if err = r.maps.ExchangeMap(ctx, node); err == nil {
			err = fmt.Errorf("cluster map version was %d, expected %d", reply.MapVersion, r.current.Version)
		}
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// describeGroups returns the replies of the members of groups. problem names a group of
// which fewer than 7 answered.
func (r *runner) describeGroups(ctx context.Context, groups []placement.GroupID) (replies map[placement.NodeID]*ScanReply, problem error) {
	replies = map[placement.NodeID]*ScanReply{}
	answerCounts, failures := map[placement.GroupID]int{}, map[placement.GroupID]error{}
	var mutex sync.Mutex
	r.callNodes(listMembers(groups), func(node placement.NodeID) {
		reply, err := r.callScan(ctx, node, new(ScanRequest))
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures[node.Group] = fmt.Errorf("node %v: %w", node, err)
		} else {
			replies[node] = reply
			answerCounts[node.Group]++
		}
	})
	for _, group := range groups {
		if count := answerCounts[group]; count < placement.MinActiveMemberCount {
			return replies, fmt.Errorf("%d members of group %d serve, expected %d: %w", count, group, placement.MinActiveMemberCount, failures[group])
		}
	}
	return replies, nil
}

// describeRemainingItems names the node with the most items in replies, which must not be empty.
func describeRemainingItems(replies map[placement.NodeID]*ScanReply) error {
	node := slices.MaxFunc(slices.Collect(maps.Keys(replies)), func(first, second placement.NodeID) int {
		return cmp.Or(cmp.Compare(replies[first].ItemCount, replies[second].ItemCount), cmp.Compare(second.Group, first.Group), cmp.Compare(second.Member, first.Member))
	})
	return fmt.Errorf("waiting until node %v erases %d items", node, replies[node].ItemCount)
}

// checkRangeQuorums returns an error unless each of ranges has 3 primary groups of which 7 members answered.
func checkRangeQuorums(clusterMap *placement.Map, ranges []placement.RangeIndex, getAnswerCount func(placement.GroupID) int) error {
	for _, index := range ranges {
		groupCount := 0
		for _, group := range clusterMap.Ranges[index] {
			if getAnswerCount(group) >= placement.MinActiveMemberCount {
				groupCount++
			}
		}
		if groupCount < placement.WriteGroupCount {
			return fmt.Errorf("only %d of the primary groups %v of key range %d answer", groupCount, clusterMap.Ranges[index], index)
		}
	}
	return nil
}

// waitForGroups waits until at least 7 members of each of groups answer, and isDone is true for 7.
func (r *runner) waitForGroups(ctx context.Context, phase Phase, groups []placement.GroupID, condition string, isDone func(placement.GroupID, *ScanReply) bool) error {
	r.setPhase(phase)
	mergedCounts := map[placement.NodeID]uint32{}
	return r.repeatUntilDone(ctx, func() (remainingCount int, err error) {
		replies, problem := r.describeGroups(ctx, groups)
		doneCounts := map[placement.GroupID]int{}
		for node, reply := range replies {
			if isDone(node.Group, reply) {
				doneCounts[node.Group]++
			} else if reply.MergedBucketCount > mergedCounts[node] {
				r.progressCount.Add(1) // The key ranges of a large cluster take longer than the stall timeout.
			}
			mergedCounts[node] = reply.MergedBucketCount
		}
		for _, group := range groups {
			missingCount := max(placement.MinActiveMemberCount-doneCounts[group], 0)
			if remainingCount += missingCount; missingCount > 0 && problem == nil {
				problem = fmt.Errorf("waiting until group %d %s", group, condition)
			}
		}
		if problem != nil {
			r.recordFailure(ctx, problem)
		}
		return remainingCount, nil
	})
}

// waitForEarlierWrites waits until each write that stored its items under an earlier map has
// committed or is fenced. It depends on no state of the run, so a resumed run does not wait again.
// [register.MapCheck] ends the writes with an earlier map that store their items later.
func (r *runner) waitForEarlierWrites(ctx context.Context) error {
	r.setPhase(PhaseDeciding)
	var groups []placement.GroupID
	for group := range placement.GroupID(len(r.current.Groups)) {
		if !r.current.IsRemoved(group) {
			groups = append(groups, group)
		}
	}
	return r.repeatUntilDone(ctx, func() (remainingCount int, err error) {
		replies, _ := r.describeGroups(ctx, groups) // A write quorum of each key range suffices.
		remainingCount, problem := countUndecidedNodes(r.current, replies)
		if problem != nil {
			r.recordFailure(ctx, problem)
		}
		return remainingCount, nil
	})
}

// countUndecidedNodes returns the number of nodes with an undecided item of an earlier map, or all
// nodes if too few answered. It omits up to 3 members of each group, which may be unable to run a
// ballot: a write that can commit has items on 4 or more of any 7 members of its groups.
func countUndecidedNodes(clusterMap *placement.Map, replies map[placement.NodeID]*ScanReply) (nodeCount int, problem error) {
	answerCounts, undecidedCounts := make([]int, len(clusterMap.Groups)), make([]int, len(clusterMap.Groups))
	for node, reply := range replies {
		if answerCounts[node.Group]++; reply.EarlierItemCount > 0 {
			undecidedCounts[node.Group]++
		}
	}
	if err := checkRangeQuorums(clusterMap, listAllRanges(), func(group placement.GroupID) int { return answerCounts[group] }); err != nil {
		return len(clusterMap.Groups) * placement.GroupSize, err
	}
	for group, count := range undecidedCounts {
		if count > placement.SpareCount {
			nodeCount, problem = nodeCount+count, fmt.Errorf("waiting until group %d learns whether an earlier write commits", group)
		}
	}
	return nodeCount, problem
}
