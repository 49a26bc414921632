package rebalance

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

const (
	// maxStepCount bounds the ballots for one write in one pass.
	maxStepCount  = 8
	ballotTimeout = 10 * time.Second
	// refreshItemCount is the number of items whose size a refresh sends: 28 deltas, twice.
	refreshItemCount = 2 * placement.StripeCount * placement.SlotsPerStripe
)

var (
	errBallotFailed = errors.New("no write quorum accepted the move of a secret")
	errAwaitsReturn = errors.New("a move waits until another stripe of its secret has left the target's site or region")
)

// awaitsRebuild reports whether the moves of value must follow the rebuild of this run.
func (r *runner) awaitsRebuild(key placement.KeyID, value *register.Value) bool {
	return r.needsRebuild && register.RefreshAwaitsRebuild(r.current, key, value)
}

func needsRefresh(step register.MoveStep) bool {
	return step == register.MoveAfterRefresh || step == register.MoveByRefresh
}

// moveWrite starts the moves that a version of path needs, and returns its last known value, also with an error.
// value may be stale, and a ballot then shows the present one, or the latest version if it is gone.
func (r *runner) moveWrite(
	ctx context.Context, reporter placement.NodeID, path string, value register.Value, itemSize int,
) (_ *register.Value, hasMoved bool, _ error) {
	key := r.current.HashPath(path)
	for stepCount := range maxStepCount {
		step, command := register.PlanMove(r.current, key, &value)
		if r.awaitsRebuild(key, &value) {
			step = register.MoveNone
		}
		isNewMove, byteCount := step == register.MoveByCommand, 0
		if withSpares, isChanged := register.AddSpares(key, &value, command, r.isReachable); isChanged && !needsRefresh(step) {
			step, command = register.MoveByCommand, withSpares
		}
		switch {
		case step == register.MoveByCommand:
			if isNewMove && command.Target.IsHandedOff {
				byteCount = placement.SlotsPerStripe * itemSize
			}
		case needsRefresh(step):
			if err := r.refreshForMove(ctx, path, &value, step, itemSize); err != nil {
				return &value, hasMoved, err
			}
			command = register.Command{Kind: register.CommandFence}
		case stepCount == 0:
			command = register.Command{Kind: register.CommandFence}
		default:
			return &value, hasMoved, nil
		}
		if err := r.throttle.WaitForBudget(ctx, byteCount); err != nil {
			return &value, hasMoved, err
		}
		chosen, err := r.submit(ctx, reporter, path, command)
		if err != nil {
			return &value, hasMoved, err
		}
		value = *cmp.Or(chosen.FindVersion(value.Version), &chosen.Value)
		if isNewMove && value.WriteID == command.WriteID && value.Locations[command.Stripe] == command.Target {
			hasMoved = true
			r.progressCount.Add(1)
			r.updateReport(func(report *Report) {
				report.MovedStripeCount++
				report.MovedBytes += int64(byteCount)
			})
		}
	}
	return &value, hasMoved, nil
}

// submitFunc is the type of [Session.submitCommand].
type submitFunc func(
	ctx context.Context, reporter placement.NodeID, path string, command register.Command,
) (*register.State, error)

// submitCommand returns the state after command. It also informs the group of reporter, which may no longer
// be a primary group.
func (s *Session) submitCommand(
	ctx context.Context, reporter placement.NodeID, path string, command register.Command,
) (*register.State, error) {
	ctx, cancel := context.WithTimeout(ctx, ballotTimeout)
	defer cancel()
	decision := s.coordinator.SubmitCommand(ctx, path, command, 0).Decision
	if decision == nil || decision.Proposal == nil {
		return nil, errBallotFailed
	}
	delegation.AnnounceToGroup(s.current, reporter.Group, path, decision.Proposal, s.coordinator.NotifyNode)
	return &decision.Proposal.State, nil
}

// refreshForMove performs step. A refresh in place is cheaper, but needs all items, so one that
// computes them in the primary groups follows its failure.
func (r *runner) refreshForMove(ctx context.Context, path string, value *register.Value, step register.MoveStep, itemSize int) error {
	err := r.refreshKey(ctx, refresh.NewMoveTarget(path, value.WriteID, step), itemSize)
	if errors.Is(err, refresh.ErrUnavailable) && step == register.MoveAfterRefresh &&
		countRemovedPrimaries(r.current, r.current.HashPath(path).GetRange()) == 0 {
		return r.refreshKey(ctx, refresh.NewMoveTarget(path, value.WriteID, register.MoveByRefresh), itemSize)
	}
	return err
}

func (r *runner) refreshKey(ctx context.Context, target refresh.Target, itemSize int) error {
	if err := r.throttle.WaitForBudget(ctx, refreshItemCount*itemSize); err != nil {
		return err
	}
	outcome, err := refresh.NewSession(r.coordinator).RefreshPath(ctx, target)
	if outcome == refresh.OutcomeRefreshed {
		r.updateReport(func(report *Report) { report.RefreshedSecretCount++ })
	}
	return err
}
