package replica

import (
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

// Stripe describes the stripe of a key's current value that this group holds.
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

// GetStripe returns the stripe of key's committed value that this group holds.
func (r *Replica) GetStripe(key placement.KeyID) (stripe Stripe, isHeld bool) {
	stripe, _, isHeld = r.GetStripeWithProof(key)
	return stripe, isHeld
}

// GetStripeWithProof is [Replica.GetStripe], and also returns the digest of the key's
// section at that moment. A replica with an equal digest has the same committed value.
func (r *Replica) GetStripeWithProof(key placement.KeyID) (stripe Stripe, proof Digest, isHeld bool) {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	state, err := r.loadKey(keys, key)
	if err != nil {
		return Stripe{}, 0, false
	}
	stripe, isHeld = r.findStripe(&state.record.Committed.State.Value)
	return stripe, keys.getSectionDigest(key), isHeld
}
