package rebalance

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/rpc"
	"sharevault/internal/transport"
)

const callTimeout = 25 * time.Second

func (r *runner) callNode(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return rpc.CallNode(ctx, r.maps.Pool, node, transport.PriorityBackground, request, reply)
}

func (r *runner) isReachable(node placement.NodeID) bool {
	return r.maps.Pool.GetPeerState(node).IsReachable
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
		return nil, fmt.Errorf("node %v: %w", node, err)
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
			failures[node.Group] = err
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

// waitForGroups waits until at least 7 members of each of groups answer, and isDone is true for 7.
func (r *runner) waitForGroups(ctx context.Context, phase Phase, groups []placement.GroupID, condition string, isDone func(placement.GroupID, *ScanReply) bool) error {
	r.setPhase(phase)
	return r.repeatUntilDone(ctx, func() (remainingCount int, err error) {
		replies, problem := r.describeGroups(ctx, groups)
		doneCounts := map[placement.GroupID]int{}
		for node, reply := range replies {
			if isDone(node.Group, reply) {
				doneCounts[node.Group]++
			}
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

// waitForEarlierWrites waits until each write that has stored an item so far has committed
// or is fenced. Its items are on 21 or more nodes, so a node that does not answer is ignored.
func (r *runner) waitForEarlierWrites(ctx context.Context) error {
	r.setPhase(PhaseDeciding)
	var groups []placement.GroupID
	for group := range placement.GroupID(len(r.current.Groups)) {
		if !r.current.IsRemoved(group) {
			groups = append(groups, group)
		}
	}
	startTime := time.Now()
	return r.repeatUntilDone(ctx, func() (remainingCount int, err error) {
		elapsedMilliseconds := uint64(time.Since(startTime).Milliseconds())
		replies, _ := r.describeGroups(ctx, groups)
		for _, reply := range replies {
			if reply.UndecidedMilliseconds > elapsedMilliseconds {
				remainingCount++
			}
		}
		if remainingCount > 0 {
			r.recordFailure(ctx, fmt.Errorf("waiting until %d nodes learn whether an earlier write commits", remainingCount))
		}
		return remainingCount, nil
	})
}
