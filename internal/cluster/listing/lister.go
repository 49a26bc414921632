package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const (
	// minScanLimit absorbs the variance of a group's part of a small page.
	minScanLimit = 32
	// maxConcurrentCount bounds the probes, reads or nested listings of one page.
	maxConcurrentCount = 8
)

var errInvalidReply = errors.New("reply does not match the request")

// Lister is the client's side of a listing. It is safe for concurrent use.
type Lister struct {
	Map          *placement.Map
	GetPeerState func(node placement.NodeID) register.PeerState
	Call         func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error
	// OnOtherMap, if set, receives each node that answered under another map version. It must not block.
	OnOtherMap func(node placement.NodeID)
	// ReadPresence reports whether path has a secret, by a linearizable read.
	ReadPresence func(ctx context.Context, path string) (bool, error)
}

// candidate is a reported path.
type candidate struct {
	path       string
	rangeIndex placement.RangeIndex
	// voters holds the voters that reported the path as present.
	voters    placement.VoterSet
	isPresent bool
}

// ListEntries returns the first limit entry names of scope that are above after.
// If it returns fewer, or hasMore is false, there are no others.
func (l *Lister) ListEntries(ctx context.Context, scope Scope, after string, limit int) (names []string, hasMore bool, err error) {
	// A group holds its part of the paths, but may hold every directory, so a
	// scan that leaves the page incomplete doubles the next one's limit.
	request := ScanRequest{Scope: scope, Start: scope.getSuccessor(after), Limit: l.getScanLimit(limit)}
	cutoffCounts := map[placement.NodeID]int{}
	for {
		candidates, end, err := l.scanNodes(ctx, request, cutoffCounts, nil)
		if err != nil {
			return nil, false, err
		}
		for len(candidates) > 0 && len(names) < limit {
			count := min(len(candidates), limit-len(names))
			if err := l.decideCandidates(ctx, scope, candidates[:count]); err != nil {
				return nil, false, err
			}
			for _, decided := range candidates[:count] {
				if decided.isPresent {
					names = append(names, scope.getEntryName(decided.path))
				}
			}
			request.Start, candidates = scope.getSuccessor(candidates[count-1].path), candidates[count:]
		}
		if len(names) == limit || end == "" {
			return names, len(candidates) > 0 || end != "", nil
		}
		request.Start, request.Limit = max(request.Start, end), min(2*request.Limit, maxScanLimit)
	}
}

// getScanLimit returns the entries that each node must report for about pathCount paths in total.
func (l *Lister) getScanLimit(pathCount int) uint32 {
	groupPart := pathCount * placement.StripeCount / len(l.Map.Groups)
	return uint32(min(groupPart+groupPart/4+minScanLimit, maxScanLimit))
}

// scanNodes returns, in order, one candidate for each entry below end that some
// node reported. end is empty if no node has further entries. It adds the nodes that
// determined end to cutoffCounts. missingRanges is that of [quorumCall].
func (l *Lister) scanNodes(
	ctx context.Context, request ScanRequest, cutoffCounts map[placement.NodeID]int, missingRanges *RangeSet,
) (candidates []*candidate, end string, err error) {
	call := quorumCall[*ScanReply]{Lister: l, callNode: func(ctx context.Context, node placement.NodeID) (*ScanReply, *RangeSet, error) {
		reply := new(ScanReply)
		if err := l.Call(ctx, node, &request, reply); err != nil {
			return nil, nil, err
		}
		return reply, &reply.Ranges, cmp.Or(l.checkMapVersion(node, reply.MapVersion), validateScanReply(&request, reply))
	}}
	call.cutoffCounts, call.missingRanges = cutoffCounts, missingRanges
	for index := range placement.RangeIndex(placement.RangeCount) {
		call.ranges = append(call.ranges, index)
	}
	replies, err := call.collectReplies(ctx)
	if err != nil {
		return nil, "", err
	}
	for _, reply := range replies {
		if reply.End != "" && (end == "" || reply.End < end) {
			end = reply.End
		}
	}
	for node, reply := range replies {
		if reply.End == end {
			cutoffCounts[node]++
		}
	}
	return l.mergeReplies(request.Scope, replies, &call.terms, end), end, nil
}

// checkMapVersion rejects a reply under another map, whose quorums may not intersect this one's.
func (l *Lister) checkMapVersion(node placement.NodeID, version uint64) error {
	if version == l.Map.Version {
		return nil
	}
	if l.OnOtherMap != nil {
		l.OnOtherMap(node)
	}
	return fmt.Errorf("node has cluster map version %d, expected %d", version, l.Map.Version)
}

// validateScanReply also rejects a reply of a node that serves no range yet, so
// that the node is asked again.
func validateScanReply(request *ScanRequest, reply *ScanReply) error {
	if reply.Ranges == (RangeSet{}) {
		return errors.New("node is catching up")
	}
	// Honest nodes would refuse a probe or a scan that names such a path.
	isInvalid := func(entry Entry) bool {
		return entry.Path < request.Start || !strings.HasPrefix(entry.Path, request.Prefix) ||
			access.ValidatePath(entry.Path) != nil || request.Prefix == "" && access.IsReserved(entry.Path)
	}
	if reply.End != "" && reply.End <= request.Start || len(reply.End) > access.MaxPathSize ||
		len(reply.Entries) > int(request.Limit) || slices.ContainsFunc(reply.Entries, isInvalid) {
		return errInvalidReply
	}
	return nil
}

func (l *Lister) mergeReplies(
	scope Scope, replies map[placement.NodeID]*ScanReply, terms *suspension.Evidence, end string,
) (candidates []*candidate) {
	reported := map[string]*candidate{}
	for node, reply := range replies {
		for _, entry := range reply.Entries {
			if end != "" && entry.Path >= end {
				break
			}
			current := reported[entry.Path]
			if current == nil {
				current = &candidate{path: entry.Path, rangeIndex: l.Map.HashPath(entry.Path).GetRange()}
				reported[entry.Path] = current
			}
			if entry.IsPresent && reply.Ranges.HasRange(current.rangeIndex) {
				l.addVoter(&current.voters, current.rangeIndex, node)
			}
		}
	}
	// Nodes with different key ranges represent a directory by different paths.
	for _, path := range slices.Sorted(maps.Keys(reported)) {
		current := reported[path]
		current.isPresent = terms.PermitsRead(l.Map.Ranges[current.rangeIndex], current.voters)
		if last := len(candidates) - 1; last < 0 || scope.getEntryName(candidates[last].path) != scope.getEntryName(path) {
			candidates = append(candidates, current)
		} else if current.isPresent {
			candidates[last] = current
		}
	}
	return candidates
}

func (l *Lister) addVoter(voters *placement.VoterSet, index placement.RangeIndex, node placement.NodeID) {
	if stripe := slices.Index(l.Map.Ranges[index][:], node.Group); stripe >= 0 {
		voters[stripe] = voters[stripe].Add(node.Member)
	}
}

// decideCandidates sets isPresent of each candidate whose entry exists.
func (l *Lister) decideCandidates(ctx context.Context, scope Scope, candidates []*candidate) error {
	disputed := slices.DeleteFunc(slices.Clone(candidates), func(current *candidate) bool { return current.isPresent })
	if err := runConcurrently(ctx, slices.Collect(slices.Chunk(disputed, maxProbeCount)), l.probeCandidates); err != nil {
		return err
	}
	// The first path of a directory can be deleted while a later one is not.
	// A probe that lost to a hedge may still be reading disputed.
	directories := slices.DeleteFunc(slices.Clone(disputed), func(current *candidate) bool {
		return current.isPresent || scope.getEntryName(current.path) == current.path
	})
	return runConcurrently(ctx, directories, func(ctx context.Context, current *candidate) error {
		names, _, err := l.ListEntries(ctx, Scope{Prefix: scope.getEntryName(current.path), IsRecursive: true}, "", 1)
		current.isPresent = len(names) > 0
		return err
	})
}

// probeCandidates decides each path from the highest ballots in a read quorum.
// The highest accepted one is at or above that of every acknowledged write. If
// a committed one does not settle it, only a read can tell which holds.
func (l *Lister) probeCandidates(ctx context.Context, candidates []*candidate) error {
	listHeld := func(group placement.GroupID) []*candidate {
		return slices.DeleteFunc(slices.Clone(candidates), func(current *candidate) bool {
			return !slices.Contains(l.Map.Ranges[current.rangeIndex][:], group)
		})
	}
	call := quorumCall[map[*candidate]PathState]{Lister: l, callNode: func(ctx context.Context, node placement.NodeID) (map[*candidate]PathState, *RangeSet, error) {
		return l.probeNode(ctx, node, listHeld(node.Group))
	}}
	for _, current := range candidates {
		call.ranges = append(call.ranges, current.rangeIndex)
	}
	replies, err := call.collectReplies(ctx)
	if err != nil {
		return err
	}
	var unfinished []*candidate
	for _, current := range candidates {
		var isDecided bool
		current.isPresent, isDecided = decidePresence(current, replies)
		if !isDecided {
			unfinished = append(unfinished, current)
		}
	}
	return runConcurrently(ctx, unfinished, func(ctx context.Context, current *candidate) (err error) {
		current.isPresent, err = l.ReadPresence(ctx, current.path)
		return err
	})
}

// decidePresence takes the highest committed ballot that two members of a group report, because
// any one may lie. isDecided is false if some node has a ballot at least as high that disagrees.
func decidePresence(path *candidate, replies map[placement.NodeID]map[*candidate]PathState) (isPresent, isDecided bool) {
	var highest Observation
	witnesses := register.Witnesses[Observation]{}
	for node, states := range replies {
		state, isVoter := states[path]
		if isVoter && witnesses.AddClaim(node, state.Committed) && !highest.Ballot.IsAbove(state.Committed.Ballot) {
			highest, isDecided = state.Committed, true
		}
	}
	for _, states := range replies {
		for _, observed := range [...]Observation{states[path].Committed, states[path].Latest} {
			isDecided = isDecided && (observed.HasSecret == highest.HasSecret || highest.Ballot.IsAbove(observed.Ballot))
		}
	}
	return highest.HasSecret, isDecided
}

func (l *Lister) probeNode(ctx context.Context, node placement.NodeID, candidates []*candidate) (map[*candidate]PathState, *RangeSet, error) {
	var request ProbeRequest
	var reply ProbeReply
	for _, current := range candidates {
		request.Paths = append(request.Paths, current.path)
	}
	if err := l.Call(ctx, node, &request, &reply); err != nil {
		return nil, nil, err
	}
	if err := l.checkMapVersion(node, reply.MapVersion); err != nil {
		return nil, nil, err
	}
	if len(reply.States) != len(candidates) {
		return nil, nil, errInvalidReply
	}
	states, ranges := map[*candidate]PathState{}, new(RangeSet)
	for index, state := range reply.States {
		if state.IsVoter {
			states[candidates[index]] = state
			ranges.AddRange(candidates[index].rangeIndex)
		}
	}
	return states, ranges, nil
}

func runConcurrently[T any](ctx context.Context, inputs []T, run func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCount)
	for _, input := range inputs {
		group.Go(func() error { return run(ctx, input) })
	}
	return group.Wait()
}
