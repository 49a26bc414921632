// Package coordinator runs the register's client-side state machines over a
// transport and a clock.
package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/quantile"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// refusalBackoff is how long a node that refused a vote is avoided.
	refusalBackoff = 250 * time.Millisecond
	// These are the least delays beyond the round trip after which a read, and a call that waits
	// for a disk, are late.
	readMargin = 4 * time.Millisecond
	voteMargin = 10 * time.Millisecond
	// probeInterval is the least time between checks of a node that is catching up.
	probeInterval = 100 * time.Millisecond
)

// queueingDelayOptions track the 99.5th percentile of the reply times, less their round trips.
var queueingDelayOptions = quantile.Options{Min: time.Millisecond, Max: time.Second, UpwardDivisor: 20, DownwardDivisor: 4000}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	clusterMap    *placement.LiveMap
	pool          transport.Caller
	runtime       timing.Runtime
	authenticator register.Authenticator
	delegate      *delegate
	random        io.Reader
	// messageLog is nil unless the coordinator is from [Open].
	messageLog *msglog.Writer
	shippedLog *logship.Log
	// follower is nil unless the coordinator is from [Open]. No relayed signature counts before its first pull.
	follower *revocation.Follower
	joins    *revocation.JoinChecker
	// connections is nil in the simulation, and exchanger unless the coordinator is from [Open].
	connections *transport.Pool
	exchanger   *mapsync.Exchanger
	// mapSearches guards mapSearchedAt.
	mapSearches   singleflight.Group
	mapSearchedAt time.Time
	// exchangeMap is nil if the map never changes.
	exchangeMap func(context.Context, placement.NodeID) error
	// isShedding is nil unless SetSheddingSource was called.
	isShedding func() bool
	startedAt  time.Time
	nodes      [][placement.GroupSize]nodeHint
	routes     [placement.MaxGroupCount]baseRoundTrip
	// lastTimestamp is the state of the hybrid logical clock.
	lastTimestamp                     atomic.Uint64
	readDelay, writeDelay             quantile.Tracker
	readTimes, voteTimes              *replytime.Tracker
	medianReadDelay, medianWriteDelay medianDelay
	saturation                        quantile.Tracker
	readBudget                        register.ReadBudget
	spareBudget                       register.SpareBudget
	births                            birthReports
	suspension                        suspensionHint
}

// nodeHint records recent refusals. Times are relative to Coordinator.startedAt.
type nodeHint struct {
	refusesVotesUntil atomic.Int64
	missingItems      missingItemHint
	// nextProbeAt is nonzero while the node is known to be catching up.
	nextProbeAt atomic.Int64
}

// Options are the dependencies of a [Coordinator].
type Options struct {
	// Random must be cryptographically secure and never fail.
	Random        io.Reader
	Map           *placement.LiveMap
	Pool          transport.Caller
	Runtime       timing.Runtime
	Authenticator register.Authenticator
	// ExchangeMap installs the map of a node if it is later. It is nil if the map never changes.
	ExchangeMap func(context.Context, placement.NodeID) error
}

// New returns a coordinator that sends through pool and logs no item.
func New(clusterMap *placement.LiveMap, pool *transport.Pool) *Coordinator {
	c := NewWithOptions(Options{
		Random: rand.Reader,
		Map:    clusterMap, Pool: pool, Runtime: timing.System, Authenticator: signing.NewAuthenticator(pool.GetCredentials()),
	})
	c.connections = pool
	return c
}

// NewWithOptions returns a coordinator that owns no connection and logs no item.
func NewWithOptions(options Options) *Coordinator {
	c := &Coordinator{
		random:     options.Random,
		clusterMap: options.Map, pool: options.Pool, runtime: options.Runtime, startedAt: options.Runtime.GetTime(),
		authenticator: options.Authenticator, exchangeMap: options.ExchangeMap,
		readDelay: quantile.Tracker{Options: queueingDelayOptions}, writeDelay: quantile.Tracker{Options: queueingDelayOptions},
		readTimes: replytime.NewTracker(readMargin), voteTimes: replytime.NewTracker(voteMargin),
		saturation: quantile.Tracker{Options: saturationOptions},
		nodes:      make([][placement.GroupSize]nodeHint, placement.MaxGroupCount),
	}
	c.medianReadDelay.median.Options, c.medianWriteDelay.median.Options = medianDelayOptions, medianDelayOptions
	c.delegate, c.suspension.surveySlot = newDelegate(c), timing.NewSemaphore(1)
	return c
}

// maxTimestampLead, in microseconds, is how far the logical clock follows a time that is ahead of the wall clock.
// It equals the error of a birth that a register corrects when it ages its decisions.
const maxTimestampLead = 60_000_000

// NewTimestamp returns a timestamp above floor, the wall clock and all earlier results within maxTimestampLead of
// that clock. A later one is forgotten, so neither a corrected clock nor the fence of one path dates other writes.
func (c *Coordinator) NewTimestamp(floor register.Timestamp) register.Timestamp {
	now := uint64(c.GetWallTime())
	for {
		last, next := c.lastTimestamp.Load(), now
		if last < now+maxTimestampLead {
			next = max(next, last+1)
		}
		if uint64(floor) < now+maxTimestampLead {
			next = max(next, uint64(floor)+1)
		}
		if c.lastTimestamp.CompareAndSwap(last, next) {
			return max(register.Timestamp(next), floor+1)
		}
	}
}

// Read runs a [register.Reader] until it finishes or ctx ends.
func (c *Coordinator) Read(ctx context.Context, path string, isContended bool) *register.ReaderResult {
	return c.runReader(ctx, path, register.ReadSelection{}, isContended, false)
}

// ReadRetained is [Coordinator.Read] that also obtains a soft-deleted secret.
func (c *Coordinator) ReadRetained(ctx context.Context, path string, isContended bool) *register.ReaderResult {
	return c.runReader(ctx, path, register.ReadSelection{}, isContended, true)
}

// ReadVersion reads the history of path, and the secret of version. Version 0 selects the latest. Any other
// needs the history right.
func (c *Coordinator) ReadVersion(
	ctx context.Context, path string, version uint64, includesSoftDeleted bool,
) *register.ReaderResult {
	return c.runReader(ctx, path, register.ReadSelection{Version: version, NeedsHistory: true}, false, includesSoftDeleted)
}

// ReadHistory reads the latest value and the history of path, without any share.
func (c *Coordinator) ReadHistory(ctx context.Context, path string) *register.ReaderResult {
	return c.runReader(ctx, path, register.ReadSelection{NeedsHistory: true, OmitsSecret: true}, false, false)
}

func (c *Coordinator) runReader(
	ctx context.Context, path string, selection register.ReadSelection, isContended, includesSoftDeleted bool,
) *register.ReaderResult {
	for {
		execution := c.newExecution(true)
		reader := register.NewReader(execution, execution.useMap(path), path, isContended)
		reader.IncludesSoftDeleted = includesSoftDeleted
		reader.SetSelection(selection)
		execution.runOperation(ctx, reader)
		// Otherwise a read ends before ctx only if its key range has moved, or has another pair.
		if result := reader.GetResult(); result.IsAnswered || result.IsLost || ctx.Err() != nil {
			return result
		}
	}
}

// GetReadCounts returns how often reads have met slow or absent nodes.
func (c *Coordinator) GetReadCounts() register.ReadCounts { return c.readBudget.GetCounts() }

// Write runs the [register.Writer] that newWriter returns for path, until it finishes or ctx ends.
func (c *Coordinator) Write(ctx context.Context, path string, newWriter func(register.Environment, *placement.Map) *register.Writer) register.WriterResult {
	c.follower.AwaitFirstPull(ctx)
	c.prepareBallot(ctx, path)
	c.spareBudget.AdvanceTime(time.Duration(c.getUptime()))
	execution := c.newExecution(false)
	execution.isSaturated.Store(c.updateSaturation())
	writer := newWriter(execution, execution.useMap(path))
	execution.applyCallerCheck(ctx, writer)
	execution.runOperation(ctx, writer)
	result := writer.GetResult()
	result.HasMapChanged = result.Status == register.StatusUnavailable &&
		(execution.awaitPairChange(ctx) || execution.awaitMapChange(ctx))
	result.HasAvoidedNode = result.HasAvoidedNode || execution.hasAvoidedNode
	return result
}

// GetWallTime returns the wall clock.
func (c *Coordinator) GetWallTime() register.Timestamp {
	return register.Timestamp(c.runtime.GetWallTime().UnixMicro())
}

// GetRuntime returns the clock and the task runner of c.
func (c *Coordinator) GetRuntime() timing.Runtime { return c.runtime }

// GetCaller returns the transport of c.
func (c *Coordinator) GetCaller() transport.Caller { return c.pool }

// GetAuthenticator returns the signer of the proposals and commands of c.
func (c *Coordinator) GetAuthenticator() register.Authenticator { return c.authenticator }

func (c *Coordinator) newBallot(floor register.Timestamp) register.Ballot {
	return register.Ballot{Time: max(c.NewTimestamp(0), floor+1), Proposer: c.runtime.Uint64()}
}

func (c *Coordinator) getUptime() int64 { return int64(c.runtime.GetTimeSince(c.startedAt)) }

// recordRefusal notes a reply that shows that node cannot serve at present.
func (c *Coordinator) recordRefusal(node placement.NodeID, reply codec.Message) {
	hint := &c.nodes[node.Group][node.Member]
	switch reply := reply.(type) {
	case *register.ReadReply:
		if !reply.IsReady {
			hint.nextProbeAt.Store(c.getUptime() + int64(probeInterval))
		} else if reply.LacksItem {
			hint.missingItems.recordMissingItem(time.Duration(c.getUptime()))
		}
	case *register.Vote:
		if !reply.IsReady {
			hint.refusesVotesUntil.Store(c.getUptime() + int64(refusalBackoff))
		}
	}
}

// isRefusing reports whether node is expected to refuse a call. It may send a
// probe, which tests a node that is catching up without delaying a read.
func (c *Coordinator) isRefusing(node placement.NodeID, isRead bool) bool {
	hint := &c.nodes[node.Group][node.Member]
	if probeAt := hint.nextProbeAt.Load(); probeAt != 0 {
		if now := c.getUptime(); now >= probeAt && hint.nextProbeAt.CompareAndSwap(probeAt, now+int64(probeInterval)) {
			c.probeNode(node, hint)
		}
		return true
	}
	until := hint.refusesVotesUntil.Load()
	if isRead || until == 0 {
		return false
	}
	return c.getUptime() < until || !hint.refusesVotesUntil.CompareAndSwap(until, 0)
}

func (c *Coordinator) probeNode(node placement.NodeID, hint *nodeHint) {
	c.pool.Send(node, uint8(protocol.TypeRead), transport.PriorityClient, codec.Encode(new(register.ReadRequest)), func(body []byte, err error) {
		var reply register.ReadReply
		if err != nil || codec.Decode(body, &reply) != nil || reply.IsReady {
			hint.nextProbeAt.Store(0)
		}
	})
}

// recordFailedCall records in times a call that ended with err. A node with a stalled disk answers pings, so
// only its expired calls show its delay.
func (c *Coordinator) recordFailedCall(times *replytime.Tracker, node placement.NodeID, expectedAt time.Duration, err error) {
	if errors.Is(err, transport.ErrCallExpired) {
		times.AddTimeout(node, expectedAt, time.Duration(c.getUptime()))
	} else {
		times.CancelReply(node)
	}
}

// probeReadTime measures a node that reads avoid.
func (c *Coordinator) probeReadTime(node placement.NodeID, roundTrip time.Duration) {
	expectedAt := c.runtime.GetTimeSince(c.startedAt) + roundTrip
	c.readTimes.ExpectReply(node, expectedAt)
	c.pool.Send(node, uint8(protocol.TypeRead), transport.PriorityClient, codec.Encode(new(register.ReadRequest)), func(_ []byte, err error) {
		if err != nil {
			c.recordFailedCall(c.readTimes, node, expectedAt, err)
		} else {
			c.readTimes.AddReply(node, expectedAt, c.runtime.GetTimeSince(c.startedAt))
		}
	})
}
