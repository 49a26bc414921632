package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// EpochKeys are the keys of one epoch.
type EpochKeys interface {
	AppendSealedRepair(output, associatedData, plaintext []byte) []byte
	OpenRepairInPlace(associatedData, ciphertext []byte) ([]byte, error)
	GetPairwiseKey(member placement.MemberIndex) [32]byte
}

// View is an active epoch: all its members have confirmed the same key.
type View struct {
	Epoch        placement.Epoch
	Members      placement.MemberSet
	Incarnations [placement.GroupSize]placement.Incarnation
	Keys         EpochKeys
}

// Options are the dependencies of an [Agent].
type Options struct {
	Map     *placement.LiveMap
	Self    placement.NodeID
	Replica *replica.Replica
	// GetView returns the active epoch, or nil if there is none or the node has
	// promised a later one.
	GetView func() *View
	Call    CallFunc
	// IsReachable is the failure detector's estimate for node.
	IsReachable func(node placement.NodeID) bool
	// IsHostSilent, if set, reports whether a connection request to node gets no answer within timeout.
	IsHostSilent func(ctx context.Context, node placement.NodeID, timeout time.Duration) bool
	// Sync returns once the replica's earlier changes are durable.
	Sync func(ctx context.Context) error
	// RunAll calls task for each index below count, possibly concurrently, and waits.
	RunAll func(count int, task func(index int))
	// StartDetachedTask, if set, runs task concurrently, with a context that ends with the node. A step can then end
	// before the calls that it does not need.
	StartDetachedTask func(task func(context.Context))
	// Runtime defaults to [timing.System].
	Runtime timing.Runtime
	// Gate runs all work at background priority. It may be nil.
	Gate *background.Gate
	// RebuildSlots, if set, is a semaphore for the large batches that this member rebuilds at once.
	RebuildSlots timing.Signal
	// Submit applies command to the register of path and reports success.
	Submit func(ctx context.Context, path string, command register.Command) bool
	// HasWorker reports whether a worker resolves the ballots of this node.
	HasWorker func() bool
	// IsCatchUpBlocked, if set, reports whether this node's disk is full or stalled.
	IsCatchUpBlocked func() bool
	// OnLearnedCommit, if set, precedes the commit of a proposal that this node found to be chosen.
	OnLearnedCommit func(path string, proposal *register.Proposal)
	// SynchronizeMembers merges the committed records of the epoch's members. A scan
	// needs them: a member reports no missing item for a commit that it learned
	// during catch-up.
	SynchronizeMembers func(ctx context.Context)
	// GetUnixSeconds returns the wall clock, which need only tend to grow.
	GetUnixSeconds func() uint64
	// Random must be cryptographically secure.
	Random io.Reader
	// MessageLog may be nil.
	MessageLog *msglog.Writer
}

// Agent is one member's part in repair: owner, target and helper. It is safe
// for concurrent use.
type Agent struct {
	Options
	// rebuiltCounts counts the items that this node rebuilt, by number of helpers.
	rebuiltCounts [placement.SharesPerStripe + 1]atomic.Uint64
	// digestMismatchCount counts the sums that failed the writer's digest.
	digestMismatchCount atomic.Uint64
	// intake is nil without a scheduler.
	intake        *intakePacer
	lease         leaseState
	recovery      bindingRecovery
	refusals      refusalTracker
	members       memberTable
	lateness      latenessTracker
	pendingClaims pendingClaimCounts
	// smallRebuildSlots is RebuildSlots for the other batches.
	smallRebuildSlots timing.Signal
	// mismatches is of the keys that this member owns.
	mismatches mismatchSet
	// comparison is that of the last scan.
	comparison atomic.Pointer[recordComparison]
	// getOwnKey returns the key of the attestations that this member gives to itself as a helper.
	getOwnKey func() (key [32]byte, err error)
}

// NewAgent returns the agent of one life of a node.
func NewAgent(options Options) *Agent {
	options.Runtime = cmp.Or(options.Runtime, timing.System)
	getOwnKey := sync.OnceValues(func() (key [32]byte, err error) {
		_, err = io.ReadFull(options.Random, key[:])
		return key, err
	})
	return &Agent{Options: options, getOwnKey: getOwnKey, smallRebuildSlots: timing.NewSemaphore(maxSmallRebuildCount)}
}

// countBuckets returns the number of buckets in the key ranges of the map.
func (a *Agent) countBuckets() int { return len(a.Map.Get().Ranges) * replica.BucketsPerRange }

// runEachBucket calls task for each of those buckets at background priority. Other tasks run between the ranges.
func (a *Agent) runEachBucket(task func(replica.Bucket)) {
	for first := 0; first < a.countBuckets(); first += replica.BucketsPerRange {
		a.Gate.RunEach(replica.BucketsPerRange, func(offset int) { task(replica.Bucket(first + offset)) })
	}
}

// ErrEpochMismatch reports a message from outside the receiver's active epoch.
var ErrEpochMismatch = errors.New("repair message is not from the active epoch")

var errNotReady = errors.New("member is catching up")

// HandleEnvelope serves one request of a member of this group. It overwrites envelope.Sealed.
func (a *Agent) HandleEnvelope(ctx context.Context, requester placement.MemberIndex, incarnation placement.Incarnation, envelope *Envelope) (*Envelope, error) {
	s := session{Agent: a, view: a.GetView()}
	if s.view == nil || !s.view.Members.Contains(requester) || s.view.Incarnations[requester] != incarnation {
		return nil, ErrEpochMismatch
	}
	if !a.Replica.IsReady() {
		if envelope.Type == protocol.TypeInventory {
			return serveBatch(s, requester, envelope, s.serveReadinessCheck)
		}
		return nil, errNotReady
	}
	switch envelope.Type {
	case protocol.TypeCompareDigests:
		return serveBatch(s, requester, envelope, s.serveDigests)
	case protocol.TypeFindSuccessors:
		return serveBatch(s, requester, envelope, func(names []sharing.WriteName) ([]successorReply, error) { return s.serveSuccessors(ctx, names), nil })
	case protocol.TypeEndHoldOff:
		return serveSingle(s, requester, envelope, s.serveLossNotice)
	case protocol.TypeSurvey:
		return serveBatch(s, requester, envelope, s.serveSurvey)
	case protocol.TypeInventory:
		return serveBatch(s, requester, envelope, func(names []sharing.WriteName) ([]Holding, error) { return s.serveInventory(ctx, names) })
	case protocol.TypeBind:
		return serveBatch(s, requester, envelope, func(requests []bindRequest) ([]result, error) { return s.serveBind(ctx, requests) })
	case protocol.TypeClaim:
		return serveSingle(s, requester, envelope, func(request *claimRequest) (claimReply, error) { return s.serveClaims(ctx, requester, request.claims) })
	case protocol.TypeListBindings:
		return serveSingle(s, requester, envelope, s.serveBindingsPage)
	case protocol.TypeRebuild:
		return serveBatch(s, requester, envelope, func(orders []Order) ([]result, error) { return s.serveRebuild(ctx, requester, orders) })
	case protocol.TypeContribute:
		s.contributions = acquireBatchBuffer()
		defer s.contributions.releaseBuffer()
		return serveBatch(s, requester, envelope, func(orders []Order) ([]contribution, error) { return s.serveContribute(ctx, requester, orders) })
	case protocol.TypeConfirm:
		return serveBatch(s, requester, envelope, func([]result) ([]result, error) { return nil, nil })
	case protocol.TypeRelease:
		return serveBatch(s, requester, envelope, func(names []sharing.WriteName) ([]result, error) { return s.serveRelease(ctx, names), nil })
	case protocol.TypeConfirmCopies:
		return serveBatch(s, requester, envelope, func(names []sharing.WriteName) ([]result, error) { return s.serveConfirmCopies(ctx, names) })
	case protocol.TypeReturn:
		return serveBatch(s, requester, envelope, func(names []returnRequest) ([]result, error) { return s.serveReturn(ctx, names), nil })
	default:
		return nil, fmt.Errorf("message type %d is not a repair message", envelope.Type)
	}
}
