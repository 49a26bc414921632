package retirement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// scanningGroupCount primary groups evaluate each key, because a write quorum may omit one.
const scanningGroupCount = 2

// HandleHolders answers request.
func (t *Tracker) HandleHolders(request *HoldersRequest) (*HoldersReply, error) {
	clusterMap := t.Map.Get()
	reply := &HoldersReply{Holders: make([]placement.MemberSet, len(clusterMap.Groups))}
	e := evaluator{clusterMap: clusterMap, table: request.Table, group: t.Self.Group}
	e.onHolder = func(node placement.NodeID) {
		if clusterMap.HasGroup(node.Group) {
			reply.Holders[node.Group] = reply.Holders[node.Group].Add(node.Member)
		}
	}
	wasVoter := t.Records.IsReady() && !t.Records.IsJoining()
	var err error
	reply.Next, err = keyscan.VisitPage(t.Records, request.Span, func(key placement.KeyID) (keyscan.Cost, error) {
		isAssigned := e.getGroupRank(key) < scanningGroupCount
		if !isAssigned && !request.IncludesBindings || getListerRank(key, t.Self.Member, request.Absent) >= listerCount {
			return keyscan.Cost{}, nil
		}
		record, err := t.Records.GetRecord(key)
		// An acknowledged write is only accepted until its commit notice arrives.
		for _, proposal := range []*register.Proposal{&record.Committed, record.Accepted} {
			if proposal == nil {
				continue
			}
			for value := range proposal.State.AllWrites() {
				// A group that has given up a range keeps outdated records, but erases their bindings.
				if bindings := t.Records.GetBindings(value.WriteID); isAssigned || hasBinding(bindings) {
					e.computeExposure(key, value, bindings)
				}
			}
		}
		return keyscan.Cost{ReadCount: 1}, err
	})
	if !wasVoter || clusterMap.Version != request.MapVersion || t.Map.Get() != clusterMap {
		return nil, fmt.Errorf("node does not vote on all its key ranges of cluster map version %d", request.MapVersion)
	}
	return reply, err
}

// FindRetiredHolders returns those of candidates of which a retired disk may hold an item of a latest
// or retained write. table must be the result of the last [Survey.FetchTable] for clusterMap. Two members in each of
// two groups evaluate each key, and 7 of each group must answer. A liar can add a holder, but not omit one.
func (s *Survey) FindRetiredHolders(
	ctx context.Context, call CallFunc, clusterMap *placement.Map, table Table, candidates []placement.NodeID,
) ([]placement.NodeID, error) {
	nodes := slices.Collect(clusterMap.AllNodes())
	failures := make([]error, len(nodes))
	var mutex sync.Mutex
	isHolder := map[placement.NodeID]bool{}
	rpc.RunAll(len(nodes), func(index int) {
		node := nodes[index]
		reporters := s.groups[node.Group].getReporters()
		if reporters.Count() < placement.MinActiveMemberCount {
			failures[index] = fmt.Errorf("%d members of group %d serve, expected at least %d",
				reporters.Count(), node.Group, placement.MinActiveMemberCount)
		}
		if failures[index] != nil || !reporters.Contains(node.Member) {
			return
		}
		request := &HoldersRequest{Table: table, MapVersion: clusterMap.Version, Absent: placement.AllMembers &^ reporters}
		request.IncludesBindings = slices.ContainsFunc(
			candidates,
			func(c placement.NodeID) bool { return c.Group == node.Group },
		)
		failures[index] = keyscan.ScanPages(keyscan.SelectAll(), func(remainder keyscan.Span) (keyscan.Position, error) {
			var reply HoldersReply
			request.Span = remainder
			if err := call(ctx, node, request, &reply); err != nil {
				return 0, fmt.Errorf("node %v: %w", node, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, candidate := range candidates {
				if int(candidate.Group) < len(reply.Holders) && reply.Holders[candidate.Group].Contains(candidate.Member) {
					isHolder[candidate] = true
				}
			}
			return reply.Next, nil
		})
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, fmt.Errorf("scan for the writes of retired machines: %w", err)
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(node placement.NodeID) bool { return !isHolder[node] }), nil
}
