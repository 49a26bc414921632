package refresh

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"sharevault/internal/keyscan"
	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// scan collects the candidates of all groups once.
type scan struct {
	dealer *Dealer
	// cutoff is the DealtAt from which a write lacks [ReasonAge], and end that from which it is ignored.
	cutoff, end register.Timestamp

	mutex   sync.Mutex
	backlog *backlog
}

// scanGroups returns the error of each group that it could not scan completely.
func (s *scan) scanGroups(ctx context.Context) (failures []error) {
	errs := make([]error, len(s.dealer.Map.Groups))
	s.dealer.RunAll(len(errs), func(group int) {
		if s.dealer.Map.IsRemoved(placement.GroupID(group)) {
			return
		}
		// A second attempt gives the keys of a member that has just failed to another.
		if errs[group] = s.scanGroup(ctx, placement.GroupID(group)); errs[group] != nil {
			errs[group] = s.scanGroup(ctx, placement.GroupID(group))
		}
	})
	for group, err := range errs {
		if err != nil {
			failures = append(failures, fmt.Errorf("scan group %d: %w", group, err))
		}
	}
	return failures
}

func (s *scan) scanGroup(ctx context.Context, group placement.GroupID) error {
	var diskTimes [placement.GroupSize]register.Timestamp
	var errs [placement.GroupSize]error
	getNode := func(member int) placement.NodeID {
		return placement.NodeID{Group: group, Member: placement.MemberIndex(member)}
	}
	s.dealer.RunAll(placement.GroupSize, func(member int) {
		var reply ListReply
		if errs[member] = s.dealer.Call(ctx, getNode(member), new(ListRequest), &reply); errs[member] == nil {
			diskTimes[member] = reply.DiskCreatedAt
		}
	})
	if diskTimes == [placement.GroupSize]register.Timestamp{} {
		return fmt.Errorf("no member answered: %w", errs[0])
	}
	s.dealer.RunAll(placement.GroupSize, func(member int) {
		if errs[member] = nil; diskTimes[member] != 0 {
			errs[member] = s.scanNode(ctx, getNode(member), &ListRequest{DiskTimes: diskTimes})
		}
	})
	return errors.Join(errs[:]...)
}

// scanNode adds all that node reports, also if it returns that a map change may have hidden
// some keys: only one group reports the age of a key, and a move changes that group.
func (s *scan) scanNode(ctx context.Context, node placement.NodeID, request *ListRequest) (mapErr error) {
	request.DealtBefore = s.addCandidates(nil)
	err := keyscan.ScanPages(keyscan.SelectAll(), func(remainder keyscan.Span) (keyscan.Position, error) {
		var reply ListReply
		request.Span = remainder
		if err := s.dealer.Call(ctx, node, request, &reply); err != nil {
			return 0, err
		}
		request.DealtBefore = s.addCandidates(reply.Candidates)
		if reply.IsJoining || reply.MapVersion != s.dealer.Map.Version {
			mapErr = fmt.Errorf("node %v does not vote on all its key ranges of cluster map version %d; the map is changing", node, s.dealer.Map.Version)
		}
		return reply.Next, nil
	})
	if err != nil {
		return fmt.Errorf("node %v: %w", node, err)
	}
	return mapErr
}

// addCandidates returns the DealtBefore of the next request.
func (s *scan) addCandidates(candidates []Candidate) register.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range candidates {
		if candidate.DealtAt < s.cutoff {
			candidate.Reasons |= ReasonAge
		}
		if candidate.DealtAt < s.end {
			s.backlog.addCandidate(candidate)
		}
	}
	return s.backlog.aged.limitCutoff(s.cutoff)
}
