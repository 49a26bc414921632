package repair

import (
	"encoding/binary"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Finding is the state of one stripe after a step.
type Finding struct {
	subject
	// IsComplete is true if nothing remains to do.
	IsComplete bool
	// HasProgressed is true if the step changed the stripe, so that another step
	// is likely to as well.
	HasProgressed bool
	// IsUnverified is true if a member that may hold a slot did not answer. The counts
	// omit such slots.
	IsUnverified bool
	// MissingCount counts the slots that no member holds, and AwaitingCount also
	// those that await the move back to their home. UnplacedCount counts the missing
	// slots that await the replacement of their home, because no spare is eligible.
	MissingCount, AwaitingCount, UnplacedCount int
	IsUndecodable                              bool
	// MissingShareCount counts the shares among the missing slots.
	MissingShareCount int
	// IsOwned is true if this member is the key's owner.
	IsOwned bool
	// IsHandoff is true in a handoff group, and AwaitsReturn if the stripe is also whole.
	IsHandoff, AwaitsReturn bool
	// isDeferred is true if only a change of the members permits progress: the stripe awaits nothing but the
	// slots of [StripeStatus.Deferred], and the answers of members that are catching up.
	isDeferred bool
	// hasUnexplainedLoss is true if there are deferred members, and another slot is missing.
	hasUnexplainedLoss bool
	// isSkipped is true if the step has left the stripe's plan unexecuted.
	isSkipped bool
	// needsSlowMember is true if the step has left the stripe to one that waits for the slow members.
	needsSlowMember bool
	// hasPostponedOrder is that of the step's [Plan].
	hasPostponedOrder bool
}

// subject is the stripe of a [Finding].
type subject struct {
	stripeID
	// isResolved is true if the step has read the key's record, which sets the following fields.
	isResolved bool
	// resolvedWriteID is zero if this group holds no such stripe.
	resolvedWriteID sharing.WriteID
	isRetained      bool
	// retained holds the key's other stripes, if the ID is that of its latest one.
	retained []stripeID
}

// newBlankFinding returns a finding of id that reports neither a loss nor its completion.
func newBlankFinding(id stripeID) *Finding { return &Finding{subject: subject{stripeID: id}} }

func (s *subject) getID() stripeID { return s.stripeID }

// getResolvedID returns an ID that continues to name the write after a put.
func (s *subject) getResolvedID() stripeID { return stripeID{Key: s.Key, WriteID: s.resolvedWriteID} }

// getWriteTag returns a hash of the resolved write, or 0 if that is unknown.
func (s *subject) getWriteTag() uint32 {
	if !s.isResolved {
		return 0
	}
	return binary.BigEndian.Uint32(s.resolvedWriteID[:]) | 1
}

func (f *Finding) getPriority() priority { return getPriority(f.MissingCount, f.isRetained) }

// action is what the queue does with a key after a step.
type action uint8

const (
	actionRemove action = iota
	// actionContinue gives the key its next step without a delay.
	actionContinue
	// actionPark waits for a change of the members, and actionRetry also for a backoff.
	actionPark
	actionRetry
)

func (f *Finding) chooseAction() action {
	switch {
	case f.IsComplete:
		return actionRemove
	case f.HasProgressed:
		return actionContinue
	case f.isDeferred:
		return actionPark
	case f.isSkipped:
		return actionContinue
	default:
		return actionRetry
	}
}

// needsBallot reports whether the key belongs in the queue of returns. The ballot of an undecodable
// handoff stripe repeats until a rebuild, so only its owner asks for it.
func (f *Finding) needsBallot() bool {
	return f.AwaitsReturn || f.IsHandoff && f.IsUndecodable && f.IsOwned
}

// newFinding returns the finding for plan, the result of [PlanRepair] for status, before any order.
// unready holds the members that are catching up.
func newFinding(of subject, status *StripeStatus, plan *Plan, unready placement.MemberSet) Finding {
	finding := Finding{
		subject: of, IsComplete: !plan.HasWork() && plan.IsFinal && !status.Stripe.IsHandoff,
		MissingCount: plan.GetMissingCount(), MissingShareCount: plan.GetMissingShareCount(),
		AwaitingCount: plan.AwaitingCount, UnplacedCount: plan.UnplacedCount,
		IsUndecodable: plan.IsUndecodable, IsUnverified: plan.Unknown != 0, hasPostponedOrder: plan.hasPostponedOrder,
		IsHandoff: status.Stripe.IsHandoff, AwaitsReturn: status.Stripe.IsHandoff && plan.Available == sharing.AllSlots,
	}
	deferredCount, history := 0, plan.getSpareHistory(status)
	for slot := range (sharing.AllSlots &^ plan.Available &^ plan.Unknown).All() {
		switch {
		case status.Deferred == 0:
		case !history.isSlotOf(slot, status.Deferred):
			finding.hasUnexplainedLoss = true
		case !(status.Answered | status.Awaited).Contains(status.Positions[slot]):
			deferredCount++
		}
	}
	awaitsCatchUp := !plan.IsFinal && status.Awaited != 0 && status.Awaited&^unready == 0
	finding.isDeferred = (awaitsCatchUp || deferredCount > 0 && plan.Unknown == 0) &&
		deferredCount == plan.AwaitingCount && len(plan.Releases) == 0 && !plan.NeedsBind && !plan.IsUndecodable
	return finding
}
