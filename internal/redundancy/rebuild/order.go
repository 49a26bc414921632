// Package rebuild restores stripes that local repair cannot, from masked sums
// over 8 items, most of which are in other sites.
//
// [Run] is the operator's side: it finds such stripes by a scan, and signs an [Order] for
// each batch. [RunWorker] does the same in a gateway, for the stripes that nodes report.
// Both handle metadata and digests only. [Service] is a node's side.
// docs/reference/rebuild.md describes the protocol and what it verifies.
package rebuild

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// orderLifetime is the validity of an order, and the lifetime of a session.
	orderLifetime = 5 * time.Minute
	// maxTaskCount bounds the stripes of one order.
	maxTaskCount   = 256
	maxSourceCount = (placement.StripeCount - 1) * placement.SlotsPerStripe
)

// OrderID is the random name of an order and of its session on each participant.
type OrderID [16]byte

// Order authorizes the rebuild of a batch of stripes in one group.
type Order struct {
	ID OrderID
	// ExpiresAt is in seconds since 1970.
	ExpiresAt   uint64
	TargetGroup placement.GroupID
	// Incarnations holds the only incarnation of each member that may receive terms.
	Incarnations [placement.GroupSize]placement.Incarnation
	// AllowsUnverified permits tasks without digests that have a helper in every sum.
	AllowsUnverified bool
	// Keys holds the signed ephemeral X25519 key of each participant.
	Keys  []Signed
	Tasks []Task
}

// Code implements [codec.Message].
func (o *Order) Code(c *codec.Codec) {
	c.Array(o.ID[:])
	codec.Index(c, &o.ExpiresAt, 1<<40)
	codec.Uint(c, &o.TargetGroup)
	for member := range o.Incarnations {
		codec.Uint(c, &o.Incarnations[member])
	}
	c.Bool(&o.AllowsUnverified)
	codec.List(c, &o.Keys, (*Signed).Code)
	codec.List(c, &o.Tasks, (*Task).Code)
	c.Require(len(o.Tasks) <= maxTaskCount)
}

func (o *Order) checkExpiry(now time.Time) error {
	if expiry := time.Unix(int64(o.ExpiresAt), 0); !now.Before(expiry) {
		return fmt.Errorf("rebuild order expired at %s; the node's time is %s", expiry.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// listPeers returns the set of node and of the participants in its tasks.
func (o *Order) listPeers(node placement.NodeID) map[placement.NodeID]bool {
	isPeer := map[placement.NodeID]bool{node: true}
	for index := range o.Tasks {
		participants := o.Tasks[index].listParticipants(o.TargetGroup)
		if _, isParticipant := participants[node]; isParticipant {
			for participant := range participants {
				isPeer[participant] = true
			}
		}
	}
	return isPeer
}

// Source is a helper with the item that it holds.
type Source struct {
	Node   placement.NodeID
	Stripe uint8
	Slot   sharing.Slot
}

// Code implements [codec.Message].
func (s *Source) Code(c *codec.Codec) {
	codec.Uint(c, &s.Node.Group)
	codec.Index(c, &s.Node.Member, placement.GroupSize)
	codec.Index(c, &s.Stripe, placement.StripeCount)
	codec.Index(c, &s.Slot, placement.SlotsPerStripe)
}

// Task rebuilds Slots of one stripe, each on its home in the order's target group.
type Task struct {
	sharing.WriteName
	Birth   register.Timestamp
	Stripe  uint8
	Slots   sharing.SlotSet
	Sources []Source
	// Digests is nil if no item of the stripe survives.
	Digests *sharing.StripeDigests

	// sums holds the helpers of each sum, and hasCommonHelper is true if one is in all. Both follow from Sources.
	sums            [][]Source
	hasCommonHelper bool
}

// Code implements [codec.Message].
func (t *Task) Code(c *codec.Codec) {
	t.WriteName.Code(c)
	codec.Uint(c, &t.Birth)
	codec.Index(c, &t.Stripe, placement.StripeCount)
	codec.Index(c, &t.Slots, sharing.AllSlots+1)
	codec.List(c, &t.Sources, (*Source).Code)
	// A failed decoding leaves its invalid index in Sources.
	isInvalid := func(s Source) bool { return s.Stripe >= placement.StripeCount || s.Slot >= placement.SlotsPerStripe }
	if t.sums == nil && len(t.Sources) <= maxSourceCount && !slices.ContainsFunc(t.Sources, isInvalid) {
		t.setSources(t.Sources)
	}
	c.Require(t.sums != nil && len(t.sums[0]) == placement.ShareThreshold)
	codec.Optional(c, &t.Digests, codeDigests)
}

// setSources also selects the sums, which each participant needs once for each of its peers.
func (t *Task) setSources(sources []Source) {
	sums, common := selectSums(sources)
	t.Sources, t.sums, t.hasCommonHelper = sources, sums, len(common) > 0
}

// isVerifiable reports whether a target can detect a wrong term.
func (t *Task) isVerifiable() bool { return t.Digests != nil || !t.hasCommonHelper }

// selectSums returns bases of sources, each of which avoids the helpers of all earlier ones as far as it can, and
// the helpers that every basis needs. If there is none, sums that agree are right despite any one wrong helper.
// Two sums do not suffice: a helper in both can add the same error to both.
//
// Of 12 shares in stripe order, each of 3 sums omits one site. The 14 items of two stripes also take 3 sums,
// because repair pieces can replace any share.
func selectSums(sources []Source) (sums [][]Source, common []Source) {
	common = selectBasis(sources)
	sums = [][]Source{common}
	for len(common) > 0 && len(sources) > placement.ShareThreshold {
		sum := selectBasis(append(selectByHelper(sources, common, false), common...))
		remaining := selectByHelper(common, sum, true)
		if len(remaining) == len(common) {
			break
		}
		sums, common = append(sums, sum), remaining
	}
	return sums, common
}

// selectByHelper returns those of sources whose node is in others if isIncluded is true, and otherwise the rest.
func selectByHelper(sources, others []Source, isIncluded bool) []Source {
	return slices.DeleteFunc(slices.Clone(sources), func(source Source) bool {
		return slices.ContainsFunc(others, func(other Source) bool { return other.Node == source.Node }) != isIncluded
	})
}

// findSlot returns the slot of t whose home is target.
func (t *Task) findSlot(target placement.NodeID) (slot sharing.Slot, isTarget bool) {
	slot = sharing.Slot(placement.GetPositions(t.Key, target.Group).FindPosition(target.Member))
	return slot, t.Slots.Contains(slot)
}

func (t *Task) getHome(group placement.GroupID, slot sharing.Slot) placement.NodeID {
	return placement.NodeID{Group: group, Member: placement.GetPositions(t.Key, group)[slot]}
}

// listParticipants returns the set of helpers and targets, with true for a target.
func (t *Task) listParticipants(targetGroup placement.GroupID) map[placement.NodeID]bool {
	isTarget := map[placement.NodeID]bool{}
	for _, source := range t.Sources {
		isTarget[source.Node] = false
	}
	for slot := range t.Slots.All() {
		isTarget[t.getHome(targetGroup, slot)] = true
	}
	return isTarget
}
