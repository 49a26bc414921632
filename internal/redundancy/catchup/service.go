// Package catchup restores a node's register records after a start, and keeps the
// committed records of running nodes equal. It transfers metadata only.
//
// Every start counts as a possible rollback of the disk. The node joins a new
// epoch, and merges records, promises included, from 7 caught-up members of that
// epoch. Any 4 votes that included its earlier life intersect them. If fewer are
// caught up, at least 4 members each merge the disks of the whole epoch and of the other
// primary groups, and every member merges 3 of those.
package catchup

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/failover"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// View is an installed epoch of the node's group.
type View struct {
	Members placement.MemberSet
	// Lives identifies the process of each member.
	Lives [placement.GroupSize]uint64
}

func (v *View) containsLife(member placement.MemberIndex, life uint64) bool {
	return v != nil && v.Members.Contains(member) && v.Lives[member] == life
}

// sourceCount is the number of members whose word a node takes for a group recovery or an
// inheritance. Two of them are honest, and so confirm each other's records.
const sourceCount = register.WitnessCount + 1

// SufficientRecovererCount members can finish a group recovery without the others, even if one of them lies.
const SufficientRecovererCount = sourceCount + 1

// maxStalledAttemptCount is the number of attempts for which a catch-up waits for members that are in
// its epoch but fail to donate, as with a full disk. It then requests a group recovery, as if they were dead.
const maxStalledAttemptCount = 10

// GetSourceRank returns 0 for the members that are the first to run an inheritance,
// of which one may fail, and 1, 2 and so on for the others.
func (v *View) GetSourceRank(member placement.MemberIndex) int {
	return max((v.Members&(1<<member-1)).Count()-sourceCount, 0)
}

// Options are the dependencies of a [Service].
type Options struct {
	Map     *placement.LiveMap
	Self    placement.NodeID
	Replica *replica.Replica
	// Suspensions defaults to an empty store that saves nothing.
	Suspensions *failover.Store
	// Life identifies this process, and differs at every start.
	Life uint64
	// GetView returns the installed epoch, or nil between epochs.
	GetView func() *View
	// Call sends request to node and decodes its answer into reply.
	Call func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error
	// ExchangeMap leaves node and this one with the later of their cluster maps, if it can.
	ExchangeMap func(ctx context.Context, node placement.NodeID)
	// Sync returns once the replica's earlier changes are durable.
	Sync func(ctx context.Context) error
	// RunAll calls task for each index below count, possibly concurrently, and waits.
	RunAll func(count int, task func(index int))
	// Runtime defaults to [timing.System].
	Runtime  timing.Runtime
	Verifier register.Verifier
	// OnFalseEvidence reports a donor that sent what no honest node sends.
	OnFalseEvidence func(donor placement.NodeID)
	// Gate may be nil.
	Gate *background.Gate
	// GetGenerationHint returns the wall clock in seconds. It need only tend to grow.
	GetGenerationHint func() uint64
	// Random must be cryptographically secure, and defaults to that of the system.
	Random io.Reader
	Logger *slog.Logger
}

// Service has no goroutine of its own. Its owner calls
// [Service.AttemptCatchUp] until the replica is ready, and the other Attempt and
// Synchronize methods periodically.
type Service struct {
	Options
	allRanges []placement.RangeIndex
	// donors holds the caught-up members that this life has merged.
	donors placement.MemberSet
	// inheritedVersions holds, under inheritanceMutex, what each merged member has inherited.
	inheritedVersions [placement.GroupSize]uint64
	generationReports generationReports
	witnessRotation   atomic.Uint64
	// partialVersion is the map version under which the node has last inherited single key ranges.
	partialVersion atomic.Uint64
	// inheritanceMutex serializes [replica.Replica.MarkInherited].
	inheritanceMutex sync.Mutex
	// isRecoveryRequested is set by a member that lacks 7 caught-up donors.
	isRecoveryRequested atomic.Bool
	// recoveredView is the latest epoch for which this node recovered the group.
	recoveredView atomic.Pointer[View]
	// failedRecoveryCount counts the consecutive failed attempts to recover the group.
	failedRecoveryCount atomic.Int64
	// blockingGap is what the latest such attempt lacked, and acceptedGap what an operator lets it lack.
	blockingGap, acceptedGap atomic.Pointer[viewGap]
	// isForced is true from an operator's order until the next attempt, which no backoff delays.
	isForced atomic.Bool
	// recoveredGeneration, recoveryBackoff and blockedSample belong to [Service.AttemptGroupRecovery].
	recoveredGeneration uint64
	recoveryBackoff     attemptBackoff
	blockedSample       statusSample
	// catchUpBackoff counts the attempts of [Service.AttemptCatchUp] that had to request a group recovery.
	catchUpBackoff attemptBackoff
	// stalledAttemptCount counts the calls of [Service.AttemptCatchUp] in stalledView that had 7 candidates.
	stalledView         View
	stalledAttemptCount int
	merged              mergedBuckets
	syncs               syncMonitor
	counter             rollbackCounter
	// witnessMutex serializes the updates of each [WitnessedCounter].
	witnessMutex sync.Mutex
}

// New returns the service of one life of a node.
func New(options Options) *Service {
	options.Random = cmp.Or(options.Random, cryptorand.Reader)
	options.Runtime = cmp.Or(options.Runtime, timing.System)
	if options.Suspensions == nil {
		options.Suspensions, _ = failover.OpenStore(options.Runtime, nil,
			func([]byte) error { return nil }) // It decodes nothing.
	}
	s := &Service{Options: options}
	for index := range s.Map.Get().Ranges {
		s.allRanges = append(s.allRanges, placement.RangeIndex(index))
	}
	s.loadCounter()
	return s
}

func (s *Service) getMember(member placement.MemberIndex) placement.NodeID {
	return placement.NodeID{Group: s.Self.Group, Member: member}
}

// AttemptCatchUp makes one attempt to merge enough donors, and marks the replica
// ready if it succeeds. Calls must not be concurrent.
func (s *Service) AttemptCatchUp(ctx context.Context) error {
	view := s.GetView()
	if view == nil || view.Members.Count() < placement.MinActiveMemberCount {
		return nil
	}
	hasRecovered := s.recoveredView.Load().containsLife(s.Self.Member, s.Life)
	if hasRecovered {
		s.catchUpBackoff.failureCount = min(s.catchUpBackoff.failureCount, 1) // The other recoverers finish soon too.
	}
	if !s.catchUpBackoff.admitAttempt(view) {
		return nil
	}
	if s.catchUpBackoff.failureCount > 0 && s.lacksSources(ctx, view) {
		return s.requestRecovery(ctx, view)
	}
	candidates := view.Members.Remove(s.Self.Member) | s.donors
	isPrefetched := s.donors != 0 || s.prefetchRecords(ctx, candidates, isDonor)
	var recoverers placement.MemberSet
	if hasRecovered {
		recoverers = recoverers.Add(s.Self.Member)
	}
	// An earlier attempt can have merged enough donors and then failed on a full disk.
	members := slices.Collect(view.Members.Remove(s.Self.Member).All())
	for len(members) > 0 && s.donors.Count() < placement.MinActiveMemberCount {
		// Under load each round trip is slow, so the pulls are concurrent once they have little to transfer.
		pullCount := 1
		if isPrefetched || s.donors != 0 {
			pullCount = min(placement.MinActiveMemberCount-s.donors.Count(), len(members))
		}
		unready, recovered := s.pullMembers(ctx, members[:pullCount])
		candidates, recoverers, members = candidates&^unready, recoverers|recovered, members[pullCount:]
	}
	if s.donors.Count() >= placement.MinActiveMemberCount && s.hasDonorState(ctx, s.donors) ||
		s.mergeRecoverers(ctx, recoverers) {
		return s.CompleteCatchUp(ctx)
	}
	if candidates.Count() >= placement.MinActiveMemberCount && s.countStalledAttempt(view) <= maxStalledAttemptCount {
		return nil
	}
	return s.requestRecovery(ctx, view)
}

func isDonor(status DonorStatus) bool { return status.IsReady && status.SharesEpoch }

// pullMembers merges those of members that are caught up, and adds them to s.donors. It returns
// the members that are not caught up, and those that have recovered the group.
func (s *Service) pullMembers(
	ctx context.Context, members []placement.MemberIndex,
) (unready, recoverers placement.MemberSet) {
	statuses, failures := make([]DonorStatus, len(members)), make([]error, len(members))
	s.RunAll(len(members), func(index int) {
		ranges := s.allRanges
		if s.donors.Contains(members[index]) {
			ranges = nil
		}
		statuses[index], failures[index] = s.pullRecords(ctx, s.getMember(members[index]), ranges, replica.ScopeAll, isDonor)
	})
	for index, member := range members {
		status := statuses[index]
		switch {
		case failures[index] != nil:
			s.Logger.Debug("pull from member failed", "member", member, "error", failures[index])
		case s.donors.Contains(member):
		case isDonor(status):
			s.donors = s.donors.Add(member)
			s.addInheritedVersion(member, status.InheritedVersion)
		case !status.IsReady:
			unready = unready.Add(member)
		}
		if status.HasRecoveredGroup {
			recoverers = recoverers.Add(member)
		}
	}
	return unready, recoverers
}

// countStalledAttempt records an unsuccessful attempt in view, and returns their number.
func (s *Service) countStalledAttempt(view *View) int {
	if s.stalledView != *view {
		s.stalledView, s.stalledAttemptCount = *view, 0
	}
	s.stalledAttemptCount++
	return s.stalledAttemptCount
}

// prefetchRecords pulls a part of the ranges from each of members at once. It
// proves nothing, but leaves little to the pulls of all ranges that follow. It reports whether it got every part.
func (s *Service) prefetchRecords(
	ctx context.Context, members placement.MemberSet, isEligible func(DonorStatus) bool,
) bool {
	donors := slices.Collect(members.All())
	// With two parts each, a donor reads one batch while this node merges another.
	parts := make([][]placement.RangeIndex, 2*len(donors))
	rangeCount := 0
	for _, index := range s.allRanges {
		if slices.Contains(s.Map.Get().Ranges[index][:], s.Self.Group) {
			parts[rangeCount%len(parts)], rangeCount = append(parts[rangeCount%len(parts)], index), rangeCount+1
		}
	}
	isMerged := make([]bool, len(parts))
	s.RunAll(len(parts), func(index int) {
		donor := donors[index%len(donors)]
		status, err := s.pullRecords(ctx, s.getMember(donor), parts[index], replica.ScopeCommitted, isEligible)
		if isMerged[index] = err == nil && isEligible(status); err != nil {
			s.Logger.Debug("pull from member failed", "member", donor, "error", err)
		}
	})
	return !slices.Contains(isMerged, false)
}

// CompleteCatchUp makes the merged records durable and marks the replica ready.
// A node of a new cluster, which has never voted, calls it directly.
func (s *Service) CompleteCatchUp(ctx context.Context) error {
	if err := s.Replica.SetComplete(true); err != nil {
		return err
	}
	_, _ = s.raiseCounter() // A full disk must not keep a node from serving. It can then still count as restored.
	if err := s.syncStorage(ctx); err != nil {
		return err
	}
	s.Replica.MarkReady()
	return nil
}

// SynchronizeMember merges the committed records of a random member of the epoch.
func (s *Service) SynchronizeMember(ctx context.Context, random *rand.Rand) error {
	view := s.GetView()
	if view == nil || view.Members.Count() < 2 {
		return nil
	}
	members := slices.Collect(view.Members.Remove(s.Self.Member).All())
	return s.pullCommitted(ctx, s.getMember(members[random.IntN(len(members))]), s.allRanges)
}

// SynchronizeMembers merges the committed records of every member of the epoch that answers.
func (s *Service) SynchronizeMembers(ctx context.Context) {
	view := s.GetView()
	if view == nil {
		return
	}
	for member := range view.Members.Remove(s.Self.Member).All() {
		if err := s.pullCommitted(ctx, s.getMember(member), s.allRanges); err != nil {
			s.Logger.Debug("pull from member failed", "member", member, "error", err)
		}
	}
}

// SynchronizePartner merges the committed records of a random other primary group.
func (s *Service) SynchronizePartner(ctx context.Context, random *rand.Rand) error {
	partners := listPartners(s.Map.Get(), s.Self.Group)
	if len(partners) == 0 {
		return nil
	}
	chosen := partners[random.IntN(len(partners))]
	return s.pullCommitted(ctx, placement.NodeID{Group: chosen.group, Member: s.Self.Member}, chosen.ranges)
}

func (s *Service) pullCommitted(ctx context.Context, donor placement.NodeID, ranges []placement.RangeIndex) error {
	_, err := s.pullRecords(ctx, donor, ranges, replica.ScopeCommitted, func(status DonorStatus) bool { return status.IsReady })
	return err
}
