package replica

import (
	"iter"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Stripe describes the stripe of one write that this group holds.
type Stripe struct {
	Index   uint8
	WriteID sharing.WriteID
	// WriterSpares holds the slots that the writer sent to this group's spares.
	WriterSpares register.SpareSlots
	// IsHandoff is true if this group holds the stripe for PrimaryGroup.
	IsHandoff    bool
	PrimaryGroup placement.GroupID
	// PrimarySpares holds the slots that the spares of PrimaryGroup may be sent.
	PrimarySpares register.SpareSlots
	// IsReplaced is true if the write is a retained version, and not the latest.
	IsReplaced bool
}

func (r *Replica) findStripe(value *register.Value) (Stripe, bool) {
	for index := range value.Locations {
		location := &value.Locations[index]
		if location.GetHolder() != r.Self.Group {
			continue
		}
		stripe := Stripe{Index: uint8(index), WriteID: value.WriteID, WriterSpares: location.PrimarySpares, PrimaryGroup: location.PrimaryGroup, PrimarySpares: location.PrimarySpares}
		if location.IsHandedOff {
			stripe.WriterSpares, stripe.IsHandoff = location.HandoffSpares, true
		}
		return stripe, value.HasSecret()
	}
	return Stripe{}, false
}

// findStripeOfWrite returns the stripe that this group holds of writeID by state.
func (r *Replica) findStripeOfWrite(state *register.State, writeID sharing.WriteID) (stripe Stripe, isHeld bool) {
	if value := state.FindWrite(writeID); value != nil {
		if stripe, isHeld = r.findStripe(value); isHeld {
			stripe.IsReplaced = value != &state.Value
		}
	}
	return stripe, isHeld
}

// allStripes iterates over the stripes that this group holds by state, from the latest version.
func (r *Replica) allStripes(state *register.State) iter.Seq[Stripe] {
	return func(yield func(Stripe) bool) {
		for value := range state.AllWrites() {
			stripe, isHeld := r.findStripe(value)
			if stripe.IsReplaced = value != &state.Value; isHeld && !yield(stripe) {
				return
			}
		}
	}
}

// ListStripes returns the stripe of each committed write of key that this group holds, from the latest version.
func (r *Replica) ListStripes(key placement.KeyID) []Stripe {
	record, _ := r.GetRecord(key) // An unreadable record has stopped the replica.
	return slices.Collect(r.allStripes(&record.Committed.State))
}

// GetStripe returns the stripe of the latest committed version of key that this group holds.
func (r *Replica) GetStripe(key placement.KeyID) (stripe Stripe, isHeld bool) {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	state, err := r.loadKey(keys, key)
	if err != nil {
		return Stripe{}, false
	}
	return r.findStripe(&state.record.Committed.State.Value)
}

// GetStripeOfWrite returns this group's stripe of a write that is committed or accepted, or else the zero value.
func (r *Replica) GetStripeOfWrite(name sharing.WriteName) (stripe Stripe, isCommitted bool) {
	record, err := r.GetRecord(name.Key)
	for index, proposal := range []*register.Proposal{&record.Committed, record.GetLatest()} {
		if stripe, isHeld := r.findStripeOfWrite(&proposal.State, name.WriteID); err == nil && isHeld {
			return stripe, index == 0
		}
	}
	return Stripe{}, false
}
