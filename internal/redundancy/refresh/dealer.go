package refresh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// maxAttemptCount bounds the sharings of zero that [Dealer.RefreshPath] deals for one write.
const maxAttemptCount = 3

// ErrUnavailable reports a refresh that is not known to have taken effect. The secret
// is unharmed, and a later refresh may succeed.
var ErrUnavailable = errors.New("refresh is unavailable")

// errRetry marks a failure that a concurrent change of the register or of a holder explains.
var errRetry = fmt.Errorf("%w", ErrUnavailable)

// retryableError is an [errRetry] with the message of another error.
type retryableError struct{ error }

func (e retryableError) Unwrap() []error { return []error{e.error, errRetry} }

// holderError is the failure of one node to add its delta or to store the sum.
type holderError struct {
	error
	node placement.NodeID
}

func (e holderError) Unwrap() error { return e.error }

// Outcome is the result of a refresh that did not fail.
type Outcome string

const (
	// OutcomeRefreshed means that the secret has new items.
	OutcomeRefreshed Outcome = "refreshed"
	// OutcomeSuperseded means that a put, a delete or another refresh replaced the items.
	OutcomeSuperseded Outcome = "superseded"
	// OutcomeNoSecret means that the path was never written, or is deleted and cannot be restored.
	OutcomeNoSecret Outcome = "no_secret"
	// OutcomeDeferred means that [Target.RequiresHomes] prevented the refresh.
	OutcomeDeferred Outcome = "deferred"
)

// Target names the secret to refresh.
type Target struct {
	Path string
	// WriteID, unless it is zero, restricts the refresh to that write, which may be of a retained version.
	WriteID sharing.WriteID
	// DealtBefore extends the refresh to every other write whose items are older. WriteID may come
	// from a stale node, and its successor may be due too.
	DealtBefore register.Timestamp
	// RequiresHomes defers the refresh while an item is on a spare or in a handoff group.
	// The new item would be there too, so the new write would have a history again.
	RequiresHomes bool
	// IsBeforeMove makes each holder the primary group of its stripe, so that the new write
	// has no history in other sites. A stripe in a removed group gets no new items.
	IsBeforeMove bool
	// MovesStripes puts each stripe of the new write into its primary group of the map, whichever
	// groups hold the present ones. It needs an operator, or the right to read Path.
	MovesStripes bool
	// MayRestoreItems gives the successors of missing items to vacant members. It needs the right to read Path.
	MayRestoreItems bool
	// MayHandOff gives the stripe of each unavailable group to another group. It needs the right to read Path.
	MayHandOff bool
}

// NewMoveTarget returns the refresh for step, which is [register.MoveAfterRefresh] or [register.MoveByRefresh].
func NewMoveTarget(path string, writeID sharing.WriteID, step register.MoveStep) Target {
	return Target{Path: path, WriteID: writeID, IsBeforeMove: step == register.MoveAfterRefresh, MovesStripes: step == register.MoveByRefresh}
}

// Dealer refreshes single paths. It is safe for concurrent use if its fields are.
type Dealer struct {
	Map *placement.Map
	// Call sends request to node and decodes its answer into reply, or fails after a timeout.
	Call func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error
	// RunAll calls task for each index below count, possibly concurrently, and waits.
	RunAll func(count int, task func(index int))
	// Submit passes command to a delegate of path.
	Submit func(ctx context.Context, path string, command register.Command) register.Status
	// NewTimestamp returns the present time, or a later one that is above floor.
	NewTimestamp func(floor register.Timestamp) register.Timestamp
	// GetWallTime dates the refresh. Unlike NewTimestamp, it does not follow a fence from a fast clock.
	GetWallTime func() register.Timestamp
	// Random must be cryptographically secure.
	Random io.Reader
	// MessageLog may be nil.
	MessageLog *msglog.Writer
	// NeedsSignedKeys is true for an operator, who may not read. See [StripeTermsRequest.HasSignedKeys].
	NeedsSignedKeys bool
}

// outcomePrecedence orders the outcomes of the writes of one path. The last that occurs is that of the path.
var outcomePrecedence = []Outcome{OutcomeNoSecret, OutcomeSuperseded, OutcomeRefreshed, OutcomeDeferred}

// RefreshPath gives each write that target selects new items on the nodes that hold the present ones, the
// latest first. It needs all 28, apart from those that it may restore, hand off or move, and otherwise fails with
// [ErrUnavailable]. The failure of one write does not hold up the others.
func (d *Dealer) RefreshPath(ctx context.Context, target Target) (outcome Outcome, err error) {
	filter := WriteFilter{WriteID: target.WriteID, DealtBefore: target.DealtBefore}
	for range register.MaxVersionCount + 1 {
		writeOutcome, located, writeErr := d.refreshWrite(ctx, target, filter)
		if slices.Index(outcomePrecedence, writeOutcome) > slices.Index(outcomePrecedence, outcome) {
			outcome = writeOutcome
		}
		if writeErr != nil && filter.BelowVersion != 0 {
			writeErr = fmt.Errorf("retained version below %d: %w", filter.BelowVersion, writeErr)
		}
		// Invariant: only a committed state shows that no write is left. A proposal may never be chosen.
		mayHideOlderMatch := !located.IsCommitted && filter.matchesValue(&located.Value) && located.Value.Version > 1
		if err = cmp.Or(err, writeErr); !located.HasOlderMatch && !mayHideOlderMatch {
			break
		}
		filter.BelowVersion = located.Value.Version
	}
	if err != nil {
		return "", err
	}
	return outcome, nil
}

// refreshWrite refreshes the newest write that filter matches. located is what its last attempt has found.
func (d *Dealer) refreshWrite(
	ctx context.Context, target Target, filter WriteFilter,
) (outcome Outcome, located LocateReply, err error) {
	for range maxAttemptCount {
		var s *survey
		if s, err = d.locateValue(ctx, target.Path, filter); err != nil {
			return "", located, err
		}
		located = s.latest
		if outcome, err = d.attemptRefresh(ctx, target, filter, s); !errors.Is(err, errRetry) || ctx.Err() != nil {
			break
		}
	}
	return outcome, located, err
}

func (d *Dealer) attemptRefresh(ctx context.Context, target Target, filter WriteFilter, s *survey) (Outcome, error) {
	value := &s.latest.Value
	switch isMatch := filter.matchesValue(value); {
	case !s.isFresh && !isMatch:
		// Any other stale value ends in a conflict.
		return "", fmt.Errorf("%w: no read quorum votes under cluster map version %d", errRetry, d.Map.Version)
	case !s.latest.IsCommitted && s.committed.DueVersion != 0 && (!isMatch || s.committed.DueVersion > value.Version):
		return "", fmt.Errorf("%w: the successor of the write is not known to be chosen", errRetry)
	case !isMatch && filter != WriteFilter{DealtBefore: filter.DealtBefore}:
		return OutcomeSuperseded, nil
	case !isMatch:
		return OutcomeNoSecret, nil
	case !value.Locations.HasDistinctSites(d.Map):
		// The deltas of two stripes determine all deltas.
		return "", fmt.Errorf("%w: the value names a site for two stripes, or a group that cluster map version %d lacks", ErrUnavailable, d.Map.Version)
	}
	for stripe := range s.isSkipped {
		group := s.getGroup(stripe)
		s.isSkipped[stripe] = target.IsBeforeMove && d.Map.HasGroup(group) && d.Map.IsRemoved(group)
	}
	defer s.clearRestoredItems()
	if err := d.locateItems(ctx, &target, s); err != nil {
		return "", err
	}
	command := register.Command{Kind: register.CommandRefresh, PreviousWriteID: value.WriteID, Locations: s.getLocations(d.Map, target.IsBeforeMove || target.MovesStripes)}
	if target.RequiresHomes && command.Locations != register.GetHomeLocations(s.layout.Primaries) {
		return OutcomeDeferred, nil
	}
	command.IssuedAt, command.Birth = d.GetWallTime(), d.NewTimestamp(s.latest.Fence)
	if _, err := io.ReadFull(d.Random, command.WriteID[:]); err != nil {
		return "", fmt.Errorf("read the random source: %w", err)
	}
	if err := d.storeItems(ctx, target.Path, s, &command); err != nil {
		return "", err
	}
	switch status := d.Submit(ctx, target.Path, command); {
	case status == register.StatusApplied:
		return OutcomeRefreshed, nil
	case status == register.StatusConflict && s.latest.IsCommitted && s.isFresh:
		return OutcomeSuperseded, nil
	case status == register.StatusConflict || status == register.StatusFenced:
		// A value that was only accepted may never have been chosen.
		return "", fmt.Errorf("%w: the register changed", errRetry)
	default:
		return "", fmt.Errorf("%w: no write quorum confirmed the new write", ErrUnavailable)
	}
}

// GetSubmitStatus returns the status for [Dealer.Submit]. A fenced command that may have applied
// before its fence counts as fenced: the register is available, and another refresh is harmless.
func GetSubmitStatus(result *register.WriterResult) register.Status {
	if result.Status == register.StatusIndeterminate && result.Decision != nil {
		return register.StatusFenced
	}
	return result.Status
}

// storeItems returns nil once the 28 items of command's write are durable.
func (d *Dealer) storeItems(ctx context.Context, path string, s *survey, command *register.Command) error {
	deltas, err := sharing.SplitZero(d.Random, command.WriteID, s.itemSize)
	if err != nil {
		return err
	}
	defer deltas.Clear()
	var requests [itemCount]DealRequest
	for index := range requests {
		stripe, slot := index/placement.SlotsPerStripe, sharing.Slot(index%placement.SlotsPerStripe)
		requests[index] = DealRequest{
			Path: path, PreviousWriteID: command.PreviousWriteID, Delta: deltas.Items[stripe][slot], DeltaDigest: deltas.Digests[stripe][slot],
			Header: register.ItemHeader{Key: s.layout.Key, WriteID: command.WriteID, Birth: command.Birth, Stripe: uint8(stripe), Slot: slot},
		}
		if request, restored := &requests[index], s.restored[stripe][slot]; restored != nil {
			if err := request.replaceDelta(restored, s.itemSize, s.paddedSums[stripe][slot]); err != nil {
				return err
			}
		}
	}
	mapCheck := &register.MapCheck{MapVersion: d.Map.Version, Layout: &s.layout}
	digests, err := d.sendDeltas(ctx, s, &requests, mapCheck)
	if err != nil {
		return err
	}
	for index := range requests {
		requests[index].Digests = &digests[requests[index].Header.Stripe]
	}
	_, err = d.sendDeltas(ctx, s, &requests, mapCheck)
	if err == nil && mapCheck.IsOutdated(&command.Locations) {
		return fmt.Errorf("%w: the holders have a later cluster map than version %d", ErrUnavailable, d.Map.Version)
	}
	return err
}

// sendDeltas returns the digests that the holders report, if all of them succeed.
func (d *Dealer) sendDeltas(ctx context.Context, s *survey, requests *[itemCount]DealRequest, mapCheck *register.MapCheck,
) (*[placement.StripeCount]sharing.StripeDigests, error) {
	getHolder := func(request *DealRequest) placement.NodeID {
		return s.holders[request.Header.Stripe][request.Header.Slot]
	}
	for index := range requests {
		if s.isSkipped[requests[index].Header.Stripe] {
			continue
		}
		material := requests[index].DescribeDelta(identity.Peer{Role: identity.RoleNode, Node: getHolder(&requests[index])})
		material.IsSent = true
		if err := d.MessageLog.AppendMaterial(&material); err != nil {
			return nil, fmt.Errorf("log a delta: %w", err)
		}
	}
	if err := d.MessageLog.Sync(ctx); err != nil {
		return nil, fmt.Errorf("log the deltas: %w", err)
	}
	var digests [placement.StripeCount]sharing.StripeDigests
	var failures [itemCount]error
	var roles [itemCount]register.Role
	d.RunAll(itemCount, func(index int) {
		var reply DealReply
		request := &requests[index]
		if s.isSkipped[request.Header.Stripe] {
			return
		}
		if err := d.Call(ctx, getHolder(request), request, &reply); err != nil {
			failures[index] = fmt.Errorf("%w: node %v: %w", ErrUnavailable, getHolder(request), err)
		} else if reply.HasUnequalSums {
			failures[index] = fmt.Errorf("%w: node %v: %w", errRetry, getHolder(request), errSumsDiffer)
		} else if !reply.IsAdded {
			failures[index] = fmt.Errorf("%w: node %v no longer has its item, or cannot store one", errRetry, getHolder(request))
		}
		digests[request.Header.Stripe][request.Header.Slot], roles[index] = reply.Digest, reply.Role
	})
	for index, role := range roles {
		mapCheck.AddRole(getHolder(&requests[index]).Group, role)
	}
	for index, err := range failures {
		if err != nil {
			return nil, holderError{err, getHolder(&requests[index])}
		}
	}
	return &digests, nil
}
