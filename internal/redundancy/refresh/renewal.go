package refresh

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
)

// DefaultMinSpareCount is the cheapest value of [RenewalOptions.MinSpareCount]; journal/spares.md compares them.
const DefaultMinSpareCount = 1

// GetDefaultRenewalRate returns a [RenewalOptions.MaxSecretsPerSecond] that leaves most of the
// processors to requests. A refresh costs its dealer up to 8 ms of CPU time.
func GetDefaultRenewalRate() float64 {
	const secretsPerProcessorSecond = 40
	return min(secretsPerProcessorSecond*float64(runtime.GOMAXPROCS(0)), placement.GroupSize*secretsPerNodeSecond)
}

const (
	// The rate for a node renews its largest backlog in renewalDuration, at any size and any number of workers.
	// The risk of a loss depends on that time, and the delay of requests on the rate.
	renewalDuration = 10 * time.Minute
	// secretsPerNodeSecond is the least rate for a node with an item that no spare can take.
	secretsPerNodeSecond = 50
	// minClusterRate is the least rate of all workers together.
	minClusterRate = 50
	// After each batchDuration, a worker decides its order and rate again.
	batchDuration = 2 * time.Second
	// overloadRateFraction keeps renewal going under a lasting overload.
	overloadRateFraction = 0.1
	// An idle worker polls up to maxIdlePollsPerSecond nodes, each at most once in minPollInterval.
	maxIdlePollsPerSecond = 50
	minPollInterval       = 500 * time.Millisecond
	pollTimeout           = 2 * time.Second
	// renewalLogInterval is the least time between two log lines.
	renewalLogInterval = time.Minute
)

// RenewalOptions control [Session.RenewSpares].
type RenewalOptions struct {
	// MinSpareCount is the spare margin below which a stripe's secret is refreshed.
	MinSpareCount int
	// MaxSecretsPerSecond bounds the refreshes of this process.
	MaxSecretsPerSecond float64
	// IsOverloaded, if not nil, reports that requests are waiting, which lowers the rate.
	IsOverloaded func() bool
}

// Validate returns an error if a field is out of range.
func (o *RenewalOptions) Validate() error {
	switch {
	case o.MinSpareCount < 1 || o.MinSpareCount > placement.SpareCount:
		return fmt.Errorf("minimum spare count is %d, expected 1 to %d", o.MinSpareCount, placement.SpareCount)
	case !(o.MaxSecretsPerSecond >= 1) || math.IsInf(o.MaxSecretsPerSecond, 0):
		return fmt.Errorf("refresh rate is %v secrets per second, expected 1 or more", o.MaxSecretsPerSecond)
	}
	return nil
}

// computeRate returns the refreshes per second for the counts of the polled nodes, of nodeCount in the
// cluster. A maximum above the default rate for a group raises that too.
func (r *renewal) computeRate(needs []nodeNeed, nodeCount int) float64 {
	secretsPerSecond, previousPeaks := 0.0, r.peakCounts
	r.peakCounts = map[placement.NodeID]float64{}
	for _, need := range needs {
		dueCount := 0.0
		for _, count := range need.reply.Counts[:1+r.MinSpareCount] {
			dueCount += float64(count)
		}
		if dueCount == 0 {
			continue
		}
		r.peakCounts[need.node] = max(previousPeaks[need.node], dueCount)
		nodeRate := r.peakCounts[need.node] / renewalDuration.Seconds()
		if need.reply.Counts[0] > 0 || r.MaxSecretsPerSecond > placement.GroupSize*secretsPerNodeSecond {
			nodeRate = max(nodeRate, secretsPerNodeSecond, r.MaxSecretsPerSecond/placement.GroupSize)
		}
		secretsPerSecond += nodeRate
	}
	secretsPerSecond = max(secretsPerSecond, minClusterRate*float64(len(needs))/float64(nodeCount))
	secretsPerSecond = min(secretsPerSecond, r.MaxSecretsPerSecond)
	if r.IsOverloaded != nil && r.IsOverloaded() {
		secretsPerSecond *= overloadRateFraction
	}
	return max(secretsPerSecond, 1)
}

// NodeAssignment is the part of an assignment.Assignment that selects the nodes to poll.
type NodeAssignment interface {
	OwnsNode(node placement.NodeID) bool
	CheckRegistration() error
}

// nodeNeed is a node with its last reply, which is zero after a failure.
type nodeNeed struct {
	node  placement.NodeID
	reply MarginReply
}

// renewal is the state of one [Session.RenewSpares].
type renewal struct {
	RenewalOptions
	assigned NodeAssignment
	logger   *slog.Logger
	// peakCounts holds the largest backlog of each node since it last had none.
	peakCounts map[placement.NodeID]float64

	mutex sync.Mutex
	// report counts the results since loggedAt.
	report   Report
	loggedAt time.Time
}

// RenewSpares refreshes the secrets whose stripes lack eligible spares, those with the fewest
// first, until ctx ends. It serves the nodes that assigned gives it, and returns an error only for
// invalid options.
func (s *Session) RenewSpares(ctx context.Context, assigned NodeAssignment, options RenewalOptions, logger *slog.Logger) error {
	if err := options.Validate(); err != nil {
		return err
	}
	r := &renewal{RenewalOptions: options, assigned: assigned, logger: logger}
	limiter := rate.NewLimiter(1, 1+int(min(options.MaxSecretsPerSecond*burstSeconds, maxConcurrentCount)))
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentCount)
	for ctx.Err() == nil {
		dealer := s.GetDealer()
		needs := r.pollNodes(ctx, dealer)
		secretsPerSecond := r.computeRate(needs, len(slices.Collect(dealer.Map.AllNodes())))
		limiter.SetLimit(rate.Limit(secretsPerSecond))
		targets := r.takeTargets(ctx, dealer, needs, int(secretsPerSecond*batchDuration.Seconds()))
		for _, target := range targets {
			if timing.SleepFor(ctx, limiter.Reserve().Delay()) != nil {
				break
			}
			tasks.Go(func() error {
				outcome, err := dealer.renewPath(ctx, target)
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.report.addResult(&Candidate{Path: target.Path}, outcome, err)
				return nil
			})
		}
		if r.logResults(ctx); len(targets) == 0 {
			_ = timing.SleepFor(ctx, max(minPollInterval, time.Duration(len(needs))*time.Second/maxIdlePollsPerSecond))
		}
	}
	return tasks.Wait()
}

// renewPath is [Dealer.RefreshPath] with [Target.MayHandOff]. It then treats a holder that has failed as dead,
// and restores its item on a spare. A member with a full or stalled disk may stay in its epoch,
// so repair moves nothing.
func (d *Dealer) renewPath(ctx context.Context, target Target) (Outcome, error) {
	target.MayHandOff = true
	outcome, err := d.RefreshPath(ctx, target)
	failure, isHolderError := errors.AsType[holderError](err)
	if !isHolderError || ctx.Err() != nil {
		return outcome, err
	}
	restricted := *d
	restricted.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		if node == failure.node {
			return errUnreachable
		}
		return d.Call(ctx, node, request, reply)
	}
	target.MayRestoreItems = true
	return restricted.RefreshPath(ctx, target)
}

func (r *renewal) pollNodes(ctx context.Context, dealer *Dealer) (needs []nodeNeed) {
	for node := range dealer.Map.AllNodes() {
		if r.assigned.OwnsNode(node) {
			needs = append(needs, nodeNeed{node: node})
		}
	}
	callMargins(ctx, dealer, needs, func(placement.NodeID) MarginRequest { return MarginRequest{} })
	return needs
}

// takeTargets returns about limit targets, from the lowest levels and equally from their nodes.
//
// Invariant: while another node has a backlog, no node gets over half of limit. Its counts may be false.
func (r *renewal) takeTargets(ctx context.Context, dealer *Dealer, needs []nodeNeed, limit int) (targets []Target) {
	needs = slices.DeleteFunc(slices.Clone(needs), func(need nodeNeed) bool { return slices.Max(need.reply.Counts[:1+r.MinSpareCount]) == 0 })
	rand.Shuffle(len(needs), func(i, j int) { needs[i], needs[j] = needs[j], needs[i] })
	quota, takenCounts := limit, map[placement.NodeID]int{}
	if len(needs) > 1 {
		quota = max(limit/2, 1)
	}
	for level := 0; level <= r.MinSpareCount && len(targets) < limit; level++ {
		due := slices.DeleteFunc(slices.Clone(needs), func(need nodeNeed) bool {
			return need.reply.Counts[level] == 0 || takenCounts[need.node] >= quota
		})
		if due = due[:min(len(due), limit-len(targets))]; len(due) == 0 {
			continue
		}
		share := min((limit-len(targets))/len(due), maxMarginPageCount)
		callMargins(ctx, dealer, due, func(node placement.NodeID) MarginRequest {
			return MarginRequest{Level: uint8(level), Limit: uint16(min(share, quota-takenCounts[node]))}
		})
		for _, need := range due {
			takenCounts[need.node] += len(need.reply.Writes)
			for _, write := range need.reply.Writes {
				targets = append(targets, Target{Path: write.Path, WriteID: write.WriteID, MayRestoreItems: level == 0})
			}
		}
	}
	return targets
}

// callMargins sets the reply of each of needs. The next poll retries a node that fails.
func callMargins(ctx context.Context, dealer *Dealer, needs []nodeNeed, getRequest func(placement.NodeID) MarginRequest) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	rpc.RunAll(len(needs), func(index int) {
		need := &needs[index]
		need.reply = MarginReply{}
		request := getRequest(need.node)
		if err := dealer.Call(ctx, need.node, &request, &need.reply); err != nil || len(need.reply.Writes) > int(request.Limit) {
			need.reply = MarginReply{}
		}
	})
}

func (r *renewal) logResults(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.loggedAt) < renewalLogInterval || ctx.Err() != nil {
		return
	}
	switch err := r.assigned.CheckRegistration(); {
	case err != nil:
		r.logger.Warn("this process renews no spares", "error", err)
	case r.report.RefreshedCount > 0:
		// A refresh fails while repair has yet to reach its secret.
		r.logger.Info("renewed spares", "refreshed", r.report.RefreshedCount, "failed", r.report.FailedCount, "last_error", r.report.lastCause)
	case r.report.FailedCount > 0:
		r.logger.Warn("refreshes failed and will be retried", "failed", r.report.FailedCount, "last_error", r.report.lastCause)
	default:
		return
	}
	r.report, r.loggedAt = Report{}, time.Now()
}
