package repair

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// stripeID names this group's stripe of a write. With a zero WriteID, that is whichever write is the latest
// of Key at the time of its use.
type stripeID sharing.WriteName

func (id stripeID) isLatest() bool { return id.WriteID == sharing.WriteID{} }

// selectStripe returns the stripe that id names among those of its key, or nil.
func (id stripeID) selectStripe(stripes []replica.Stripe) *replica.Stripe {
	for index := range stripes {
		if stripe := &stripes[index]; id.isLatest() && !stripe.IsReplaced || stripe.WriteID == id.WriteID {
			return stripe
		}
	}
	return nil
}

func compareStripeIDs(first, second stripeID) int {
	return cmp.Or(bytes.Compare(first.Key[:], second.Key[:]), bytes.Compare(first.WriteID[:], second.WriteID[:]))
}

// listLatestStripes returns the ID of the latest stripe of each of keys.
func listLatestStripes(keys []placement.KeyID) []stripeID {
	ids := make([]stripeID, len(keys))
	for index, key := range keys {
		ids[index].Key = key
	}
	return ids
}

func listStripeKeys(ids []stripeID) []placement.KeyID {
	keys := make([]placement.KeyID, len(ids))
	for index := range ids {
		keys[index] = ids[index].Key
	}
	return keys
}

// appendRetainedStripes appends the ID of each retained one of stripes, which are those of key.
func appendRetainedStripes(ids []stripeID, key placement.KeyID, stripes []replica.Stripe) []stripeID {
	for index := range stripes {
		if stripes[index].IsReplaced {
			ids = append(ids, stripeID{Key: key, WriteID: stripes[index].WriteID})
		}
	}
	return ids
}

// listRetainedStripes returns the IDs of the stripes that this group holds of the retained writes of keys.
func (s session) listRetainedStripes(ctx context.Context, keys []placement.KeyID) (ids []stripeID) {
	s.readStripes(ctx, keys, func(index int, stripes []replica.Stripe) {
		ids = appendRetainedStripes(ids, keys[index], stripes)
	})
	return ids
}

// getStripe returns the stripe that id names by the committed state, or else the zero value.
func (a *Agent) getStripe(id stripeID) (stripe replica.Stripe, isHeld bool) {
	if id.isLatest() {
		stripe, isHeld = a.Replica.GetStripe(id.Key)
	} else {
		stripe, isHeld = a.Replica.GetStripeOfWrite(sharing.WriteName(id))
	}
	if !isHeld {
		return replica.Stripe{}, false
	}
	return stripe, true
}

// findCommittedWrite returns the path of a write's key, and the write's value if the committed state has it.
func (a *Agent) findCommittedWrite(name sharing.WriteName) (path string, value *register.Value) {
	record, _ := a.Replica.GetRecord(name.Key) // An unreadable record is empty, and has stopped the replica.
	return record.Path, record.Committed.State.FindWrite(name.WriteID)
}

// readStripes calls visit, in the order of keys, with the stripes that this group holds of each. They are
// valid during the call.
func (s session) readStripes(
	ctx context.Context, keys []placement.KeyID, visit func(index int, stripes []replica.Stripe),
) {
	getName := func(index int) sharing.WriteName { return sharing.WriteName{Key: keys[index]} }
	s.readAhead(ctx, replica.TableRecords, len(keys), getName)
	var chunkStripes []replica.Stripe
	var bounds [readChunkSize]struct{ start, end int }
	s.runEachChunk(len(keys), func(start, end int) {
		chunkStripes = slices.Grow(chunkStripes[:0], end-start)
		s.Replica.ReadStripes(keys[start:end], func(index int, stripes []replica.Stripe) {
			bounds[index].start, bounds[index].end = len(chunkStripes), len(chunkStripes)+len(stripes)
			chunkStripes = append(chunkStripes, stripes...)
		})
		for index, bound := range bounds[:end-start] {
			visit(start+index, chunkStripes[bound.start:bound.end])
		}
	})
}
