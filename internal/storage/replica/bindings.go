package replica

import (
	"cmp"
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// GrantQuorum is the number of other members that must know a spare's slot, and no other for it,
// before it gets material of that slot. Two such sets share 3 members, of which at most one lies.
const GrantQuorum = placement.MinActiveMemberCount - 1

// Binding holds the slots of one write that repair assigned to one incarnation of
// a spare. A spare with more than one, after a race, may receive none.
type Binding struct {
	Incarnation placement.Incarnation
	Slots       sharing.SlotSet
}

// Bindings holds the binding of each spare position.
type Bindings [placement.SpareCount]Binding

// SpareIncarnations holds the incarnation of each spare position in an epoch, or 0 for a
// spare outside the epoch.
type SpareIncarnations [placement.SpareCount]placement.Incarnation

// GetSpareIncarnations selects the spares of positions from the incarnations of an epoch.
func GetSpareIncarnations(
	positions *placement.Positions,
	incarnations *[placement.GroupSize]placement.Incarnation,
) (spares SpareIncarnations) {
	for spare, member := range positions[placement.SlotsPerStripe:] {
		spares[spare] = incarnations[member]
	}
	return spares
}

// Merge returns the union of b and other. It is commutative, associative and idempotent.
//
// A later incarnation is a new machine, which has received nothing. Any member can name one,
// so only current proves it: a higher incarnation counts as the current one, and no slot of
// a spare outside the epoch is dropped.
func (b Bindings) Merge(other Bindings, current SpareIncarnations) Bindings {
	for spare, binding := range other {
		own := &b[spare]
		if limit := current[spare]; limit != 0 {
			own.Incarnation, binding.Incarnation = min(own.Incarnation, limit), min(binding.Incarnation, limit)
		}
		if current[spare] == 0 || binding.Incarnation == own.Incarnation {
			*own = Binding{Incarnation: max(own.Incarnation, binding.Incarnation), Slots: own.Slots | binding.Slots}
		} else if binding.Incarnation > own.Incarnation {
			*own = binding
		}
	}
	return b
}

// Covers reports whether no binding of b has a lower incarnation or fewer slots than that of other.
func (b Bindings) Covers(other Bindings) bool {
	for spare, binding := range other {
		if b[spare].Incarnation < binding.Incarnation || binding.Slots&^b[spare].Slots != 0 {
			return false
		}
	}
	return true
}

// Code implements [codec.Message].
func (b *Bindings) Code(c *codec.Codec) {
	for spare := range b {
		codec.Uint(c, &b[spare].Incarnation)
		codec.Index(c, &b[spare].Slots, 1<<placement.SlotsPerStripe)
	}
}

// ErrNotCurrent reports bindings for a write that this node does not hold.
var ErrNotCurrent = errors.New("write is not the committed value on this node")

// GetBindings returns the node's record of the spares of writeID. It reads no disk.
func (r *Replica) GetBindings(writeID sharing.WriteID) Bindings {
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	return r.bindings.getShard(writeID).getBindings(writeID)
}

// ListBindings appends the bindings of the writes in the shard at index, below [BindingShardCount].
func (r *Replica) ListBindings(entries []WriteBindings, index int) []WriteBindings {
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	return r.bindings.shards[index].appendEntries(entries)
}

// CountBindings returns the number of writes with bindings.
func (r *Replica) CountBindings() int {
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	return r.bindings.count
}

// MergeBindings adds bindings to the record of a write, and returns the result. The record
// must be erased with the write, so the write must be committed or accepted, or have an item here.
// The change reaches the store with [Replica.SaveBindings].
func (r *Replica) MergeBindings(
	name sharing.WriteName,
	bindings Bindings,
	current SpareIncarnations,
) (Bindings, error) {
	keys := r.lockRange(name.Key)
	defer keys.mutex.Unlock()
	return r.mergeBindings(keys, name, bindings, current, r.HasItem(name.WriteID),
		func(record *register.Record) bool {
			return record.Committed.State.HasWrite(name.WriteID) || record.GetLatest().State.HasWrite(name.WriteID)
		})
}

// BindSpare binds the current incarnation of a spare to slot, and reports whether that is its
// only slot. This group must hold the write by the committed state: the bindings of any other
// write may be erased already, while members that are behind still have its items. The change
// reaches the store with [Replica.SaveBindings].
func (r *Replica) BindSpare(
	name sharing.WriteName,
	spare int,
	slot sharing.Slot,
	current SpareIncarnations,
) (isOnlySlot bool) {
	keys := r.lockRange(name.Key)
	defer keys.mutex.Unlock()
	var bindings Bindings
	bindings[spare] = Binding{Incarnation: current[spare], Slots: sharing.SlotSet(0).Add(slot)}
	hasItem := r.hasOrdinaryItem(keys, name.Key, name.WriteID)
	merged, err := r.mergeBindings(keys, name, bindings, current, hasItem,
		func(record *register.Record) bool {
			_, isHeld := r.findStripeOfWrite(&record.Committed.State, name.WriteID)
			return isHeld
		})
	return err == nil && merged[spare] == bindings[spare]
}

// mergeBindings requires a vacancy or isValid of the key's record, unless hasItem is true and the merge only
// adds. hasItem does not prove that name.Key, which selects current, is the key of the write. The caller has
// locked keys: erasure removes the item first, and then the bindings under that lock.
func (r *Replica) mergeBindings(keys *keyRange, name sharing.WriteName, bindings Bindings, current SpareIncarnations,
	hasItem bool, isValid func(*register.Record) bool,
) (Bindings, error) {
	if hasItem {
		if merged, isMerged := r.applyMerge(keys, name, bindings, current, true); isMerged {
			return merged, nil
		}
	}
	if !keys.isVacant(name) {
		if state, err := r.loadKey(keys, name.Key); err != nil || !isValid(&state.record) {
			return Bindings{}, cmp.Or(err, ErrNotCurrent)
		}
	}
	merged, _ := r.applyMerge(keys, name, bindings, current, false)
	return merged, nil
}

// applyMerge changes nothing if mustOnlyAdd is true and the merge would drop a stored binding.
func (r *Replica) applyMerge(
	keys *keyRange, name sharing.WriteName, bindings Bindings, current SpareIncarnations, mustOnlyAdd bool,
) (merged Bindings, isMerged bool) {
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	stored := r.bindings.getShard(name.WriteID).getBindings(name.WriteID)
	if merged = stored.Merge(bindings, current); mustOnlyAdd && !merged.Covers(stored) {
		return stored, false
	}
	if merged != stored {
		r.replaceBindings(keys, name, stored, merged)
		r.reportStripeChange(name.Key)
	}
	return merged, true
}

// replaceBindings needs keys and the bindings locked.
func (r *Replica) replaceBindings(keys *keyRange, name sharing.WriteName, stored, next Bindings) {
	r.storeBindings(name.WriteID, next)
	r.bindings.unsaved = append(r.bindings.unsaved, WriteBindings{name.WriteID, next})
	keys.toggleBindings(name.Key, hashBindings(name.WriteID, stored)^hashBindings(name.WriteID, next))
}

func (r *Replica) deleteBindings(keys *keyRange, name sharing.WriteName) {
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	if stored := r.bindings.getShard(name.WriteID).getBindings(name.WriteID); stored != (Bindings{}) {
		r.replaceBindings(keys, name, stored, Bindings{})
	}
}
