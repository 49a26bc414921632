package refresh

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// scan lists the writes of some key ranges that are due. It is complete if 7 members of each group have
// reported each key: a node that was partitioned or paused is ready, but lacks recent records.
type scan struct {
	*pass
	// cutoff is the DealtAt from which a write lacks [ReasonAge], and end that from which it is ignored.
	cutoff, end register.Timestamp
	diskTimes   []GroupDiskTimes
	// agedBudget is the number of writes that the scan may still select for their age alone. Once it is used
	// up, the scan selects only exposed writes, and marks the key ranges that it passes as postponed.
	agedBudget  atomic.Int64
	isPostponed [placement.RangeCount]atomic.Bool
	// hasFailed is true for each group that the report counts as a failed scan.
	hasFailed [placement.MaxGroupCount]atomic.Bool
}

// listedCandidate is the report of one node.
type listedCandidate struct {
	Candidate
	position keyscan.Position
}

// fetchDiskTimes returns the latest times that the pass has seen, so that an absent member hides no reason.
func (p *pass) fetchDiskTimes(ctx context.Context) []GroupDiskTimes {
	dealer := p.getDealer()
	nodes := slices.Collect(dealer.Map.AllNodes())
	replies := make([]ListReply, len(nodes))
	dealer.RunAll(len(nodes), func(index int) {
		if dealer.Call(ctx, nodes[index], new(ListRequest), &replies[index]) != nil {
			replies[index] = ListReply{}
		}
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.diskTimes = append(p.diskTimes, make([]GroupDiskTimes, max(len(dealer.Map.Groups)-len(p.diskTimes), 0))...)
	for index, node := range nodes {
		known := &p.diskTimes[node.Group][node.Member]
		*known = cmp.Or(replies[index].DiskCreatedAt, *known)
	}
	return slices.Clone(p.diskTimes)
}

func (s *scan) newScanner() *keyscan.Scanner[listedCandidate] {
	return &keyscan.Scanner[listedCandidate]{
		GetMap: func() *placement.Map { return s.getDealer().Map }, FetchPage: s.fetchPage,
		GetPosition: func(listed *listedCandidate) keyscan.Position { return listed.position },
	}
}

func (s *scan) fetchPage(
	ctx context.Context, clusterMap *placement.Map, node placement.NodeID, span keyscan.Span,
) (listed []listedCandidate, next keyscan.Position, err error) {
	request, reply := &ListRequest{Span: span, DiskTimes: s.diskTimes}, new(ListReply)
	if s.agedBudget.Load() > 0 {
		request.DealtBefore = s.cutoff
	}
	switch err := s.getDealer().Call(ctx, node, request, reply); {
	case err != nil:
		return nil, 0, err
	case reply.IsCatchingUp:
		return nil, 0, errNotReady
	case reply.IsJoining || reply.MapVersion != clusterMap.Version:
		return nil, 0, fmt.Errorf("it does not vote on all its key ranges of cluster map version %d; the map is changing",
			clusterMap.Version)
	}
	for _, candidate := range reply.Candidates {
		listed = append(listed, listedCandidate{candidate, keyscan.GetPosition(clusterMap.HashPath(candidate.Path))})
	}
	return listed, reply.Next, nil
}

// planWindow fails if no group has answered, as while a new map spreads, so that the job repeats the window.
func (s *scan) planWindow(_ context.Context, window *keyscan.Window[listedCandidate]) ([]Candidate, error) {
	var failures []error
	unavailable := window.ListUnavailableGroups()
	for _, group := range unavailable {
		var cause error
		for member := range placement.AllMembers.All() {
			cause = cmp.Or(cause, window.Errors[placement.NodeID{Group: group, Member: member}])
		}
		failures = append(failures, fmt.Errorf("scan group %d: %d members answered, expected %d: %w",
			group, window.CountAnswers(group), placement.MinActiveMemberCount, cause))
	}
	if len(unavailable)*placement.GroupSize == len(window.Entries)+len(window.Errors) {
		return nil, failures[0]
	}
	for index, group := range unavailable {
		if !s.hasFailed[group].Swap(true) {
			s.recordScanFailure(failures[index])
		}
	}
	return s.selectCandidates(window), nil
}

// selectCandidates returns one write of each path, with the reasons of all reports about that path. It is the
// newest, whose refresh covers the others that are due, so a false or stale report hides no true one.
func (s *scan) selectCandidates(window *keyscan.Window[listedCandidate]) (selected []Candidate) {
	newest := map[string]listedCandidate{}
	for _, entries := range window.Entries {
		for _, entry := range entries {
			if entry.Reasons &^= ReasonAge; entry.DealtAt < s.cutoff {
				entry.Reasons |= ReasonAge
			}
			if known := newest[entry.Path]; entry.DealtAt < s.end && entry.Reasons != 0 {
				reasons := known.Reasons | entry.Reasons
				if entry.DealtAt >= known.DealtAt {
					known = entry
				}
				known.Reasons = reasons
				newest[entry.Path] = known
			}
		}
	}
	// Neighbouring keys have the same nodes, so their calls share packets.
	for _, listed := range slices.SortedFunc(maps.Values(newest), func(a, b listedCandidate) int {
		return cmp.Compare(a.position, b.position)
	}) {
		candidate := listed.Candidate
		if !s.isUnfinished(&candidate) && (candidate.Reasons.isExposed() || s.agedBudget.Add(-1) > 0) {
			selected = append(selected, candidate)
		}
	}
	if s.agedBudget.Load() <= 0 {
		for _, index := range window.ListRanges() {
			s.isPostponed[index].Store(true)
		}
	}
	return selected
}
