package rebalance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

const (
	// maxConcurrentKeyCount bounds the ballots in progress.
	maxConcurrentKeyCount = 128
	// maxStepCount bounds the ballots for one key in one pass.
	maxStepCount  = 8
	ballotTimeout = 10 * time.Second
	// transitTimeout is how long copies may make no progress before their holders are reminded.
	transitTimeout = 5 * time.Second
	// refreshItemCount is the number of items whose size a refresh sends: 28 deltas, twice.
	refreshItemCount = 2 * placement.StripeCount * placement.SlotsPerStripe
)

var errBallotFailed = errors.New("no write quorum accepted the move of a secret")

// startedKey separates the reports of a deferred secret, which every pass repeats, from those of a node with a stale value.
type startedKey struct {
	key        placement.KeyID
	isDeferred bool
}

// pass is one scan of some key ranges, with a ballot for each key that it finds.
type pass struct {
	*runner
	request ScanRequest
	keys    errgroup.Group
	// started holds the keys of an exhaustive pass, in which many nodes report each.
	started      map[startedKey]bool
	startedMutex sync.Mutex
	// isPending is true for each key range with a key that is misplaced or in transit.
	isPending  [placement.RangeCount]atomic.Bool
	entryCount atomic.Int64
	// itemSize is the last one that a node reported, and stands in for an unknown one.
	itemSize atomic.Uint32
}

// moveAllSecrets also moves the writes and refreshes that began under an earlier map.
func (r *runner) moveAllSecrets(ctx context.Context) error {
	if err := r.waitForEarlierWrites(ctx); err != nil {
		return err
	}
	return r.moveSecrets(ctx, listAllRanges())
}

// moveSecrets returns once an exhaustive scan of ranges finds nothing misplaced or in transit, apart
// from the cycles that [runner.moveRemainingSecrets] breaks and the secrets that await the rebuild.
func (r *runner) moveSecrets(ctx context.Context, ranges []placement.RangeIndex) error {
	r.setPhase(PhaseMoving)
	request := ScanRequest{Span: keyscan.SelectRanges(slices.Sorted(slices.Values(ranges)))}
	if err := r.repeatPasses(ctx, request); err != nil {
		return err
	}
	request.IsExhaustive = true
	return r.repeatPasses(ctx, request)
}

// repeatPasses scans each key range of request until it has no key that is misplaced or in transit.
func (r *runner) repeatPasses(ctx context.Context, request ScanRequest) error {
	previousCount, changedAt := 0, time.Now()
	return r.repeatUntilDone(ctx, func() (remainingCount int, err error) {
		remainingCount, request.Span.Ranges = r.runPass(ctx, request)
		if remainingCount != previousCount || request.ListsTransits {
			previousCount, changedAt = remainingCount, time.Now()
		}
		// A holder that missed the commit notice of a move does not know that it must copy, and
		// one whose receiver has failed needs a spare.
		request.ListsTransits = time.Since(changedAt) > transitTimeout
		r.updateReport(func(report *Report) { report.PendingKeyCount = remainingCount })
		return remainingCount, nil
	})
}

// runPass returns the number of keys that were not in place, or at least 1 if too few nodes
// answered, and the key ranges to which either applies.
func (r *runner) runPass(ctx context.Context, request ScanRequest) (remainingCount int, pending []placement.RangeIndex) {
	p := &pass{runner: r, request: request, started: map[startedKey]bool{}}
	p.keys.SetLimit(maxConcurrentKeyCount)
	var groups []placement.GroupID
	for group := range placement.GroupID(len(r.current.Groups)) {
		for _, index := range request.Span.Ranges {
			isDraining := r.current.Groups[group].State == placement.GroupDraining
			if !r.current.IsRemoved(group) && (isDraining || r.current.KeepsRange(group, index)) {
				groups = append(groups, group)
				break
			}
		}
	}
	answerCounts, transitCounts := make([]atomic.Int32, len(r.current.Groups)), make([]atomic.Int64, len(r.current.Groups))
	groupScans := make([]keyscan.GroupScan, len(r.current.Groups))
	r.callNodes(listMembers(groups), func(node placement.NodeID) {
		if transitCount, err := p.scanNode(ctx, &groupScans[node.Group], node); err == nil {
			answerCounts[node.Group].Add(1)
			transitCounts[node.Group].Add(transitCount)
		} else {
			r.recordFailure(ctx, err)
		}
	})
	_ = p.keys.Wait() // No task returns an error.
	var transitCount int64
	for group := range transitCounts {
		if count := transitCounts[group].Load(); request.IsExhaustive {
			// Each member of each group has counted the same keys.
			transitCount = max(transitCount, (count+placement.GroupSize-1)/placement.GroupSize)
		} else {
			transitCount += count
		}
	}
	var quorumError error
	getAnswerCount := func(group placement.GroupID) int { return int(answerCounts[group].Load()) }
	for _, index := range request.Span.Ranges {
		err := checkRangeQuorums(r.current, []placement.RangeIndex{index}, getAnswerCount)
		if err != nil || p.isPending[index].Load() {
			pending, quorumError = append(pending, index), cmp.Or(quorumError, err)
		}
	}
	if quorumError != nil {
		r.recordFailure(ctx, quorumError)
	}
	if len(pending) == 0 {
		return 0, nil
	}
	return max(int(p.entryCount.Load()+transitCount), 1), pending
}

func (p *pass) scanNode(ctx context.Context, groupScan *keyscan.GroupScan, node placement.NodeID) (transitCount int64, err error) {
	err = groupScan.ScanMember(p.request.Span, func(remainder keyscan.Span) (keyscan.Position, error) {
		request := p.request
		request.Span = remainder
		reply, err := p.callScan(ctx, node, &request)
		if err != nil {
			return 0, err
		}
		transitCount += int64(reply.TransitCount)
		for _, index := range reply.TransitRanges {
			p.isPending[index].Store(true)
		}
		for _, entry := range reply.Entries {
			p.startKey(ctx, node, entry)
		}
		return reply.Next, nil
	})
	return transitCount, err
}

func (p *pass) startKey(ctx context.Context, reporter placement.NodeID, entry Entry) {
	itemSize := min(cmp.Or(entry.ItemSize, p.itemSize.Load()), sharing.MaxItemSize)
	p.itemSize.Store(itemSize)
	key := p.current.HashPath(entry.Path)
	isDeferred := register.ListCyclicStripes(p.current, key, &entry.Value) != nil || p.awaitsRebuild(key, &entry.Value)
	if !isDeferred {
		p.isPending[key.GetRange()].Store(true)
	}
	if p.request.IsExhaustive && !p.markStarted(startedKey{key, isDeferred}) {
		return
	}
	p.entryCount.Add(1)
	p.keys.Go(func() error {
		chosen, err := p.moveKey(ctx, reporter, entry.Path, entry.Value, int(itemSize))
		if err != nil {
			p.recordFailure(ctx, err)
		}
		if err != nil || !p.recordCycle(entry.Path, chosen) && !p.awaitsRebuild(key, chosen) {
			p.isPending[key.GetRange()].Store(true)
		}
		return nil
	})
}

// awaitsRebuild reports whether the moves of value must follow the rebuild of this run.
func (r *runner) awaitsRebuild(key placement.KeyID, value *register.Value) bool {
	return r.needsRebuild && register.RefreshAwaitsRebuild(r.current, key, value)
}

func (p *pass) markStarted(key startedKey) (isFirst bool) {
	p.startedMutex.Lock()
	defer p.startedMutex.Unlock()
	isFirst, p.started[key] = !p.started[key], true
	return isFirst
}

// moveKey starts the moves that path needs, and returns the value of its last ballot. value may be
// stale, and a ballot then shows the present one.
func (r *runner) moveKey(ctx context.Context, reporter placement.NodeID, path string, value register.Value, itemSize int) (*register.Value, error) {
	key := r.current.HashPath(path)
	for stepCount := range maxStepCount {
		step, command := register.PlanMove(r.current, key, &value)
		if r.awaitsRebuild(key, &value) {
			step = register.MoveNone
		}
		isNewMove, byteCount := step == register.MoveByCommand, 0
		if withSpares, isChanged := register.AddSpares(key, &value, command, r.isReachable); isChanged && step != register.MoveAfterRefresh {
			step, command = register.MoveByCommand, withSpares
		}
		switch {
		case step == register.MoveByCommand:
			if isNewMove && command.Target.IsHandedOff {
				byteCount = placement.SlotsPerStripe * itemSize
			}
		case step == register.MoveAfterRefresh:
			if err := r.refreshKey(ctx, path, &value, itemSize); err != nil {
				return nil, err
			}
			command = register.Command{Kind: register.CommandFence}
		case stepCount == 0:
			command = register.Command{Kind: register.CommandFence}
		default:
			return &value, nil
		}
		if err := r.limiter.WaitN(ctx, byteCount); err != nil {
			return nil, err
		}
		chosen, err := r.submit(ctx, reporter, path, command)
		if err != nil {
			return nil, err
		}
		value = *chosen
		if isNewMove && value.WriteID == command.WriteID && value.Locations[command.Stripe] == command.Target {
			r.progressCount.Add(1)
			r.updateReport(func(report *Report) {
				report.MovedStripeCount++
				report.MovedBytes += int64(byteCount)
			})
		}
	}
	return &value, nil
}

// submitFunc is the type of [Session.submitCommand].
type submitFunc func(ctx context.Context, reporter placement.NodeID, path string, command register.Command) (*register.Value, error)

// submitCommand returns the value after command. It also informs the group of reporter, which may no longer
// be a primary group.
func (s *Session) submitCommand(ctx context.Context, reporter placement.NodeID, path string, command register.Command) (*register.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, ballotTimeout)
	defer cancel()
	decision := s.coordinator.SubmitCommand(ctx, path, command, 0).Decision
	if decision == nil {
		return nil, errBallotFailed
	}
	delegation.AnnounceToGroup(s.current, reporter.Group, path, decision.Proposal, s.coordinator.NotifyNode)
	return &decision.Value, nil
}

func (r *runner) refreshKey(ctx context.Context, path string, value *register.Value, itemSize int) error {
	if err := r.limiter.WaitN(ctx, refreshItemCount*itemSize); err != nil {
		return err
	}
	outcome, err := refresh.NewSession(r.coordinator).RefreshPath(ctx, refresh.Target{Path: path, WriteID: value.WriteID, IsBeforeMove: true})
	if outcome == refresh.OutcomeRefreshed {
		r.updateReport(func(report *Report) { report.RefreshedSecretCount++ })
	}
	return err
}
