package replica

import (
	"cmp"
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

var (
	errMisplacedItem = errors.New("item does not belong to this node's position")
	errSecondSlot    = errors.New("node holds another slot of the write")
	errInvalidItem   = errors.New("stored item cannot be decoded")
	errWrongPath     = errors.New("path does not hash to the item's key")
	errWrongDigest   = errors.New("item differs from the writer's digest")
)

// HasItem reports whether the node stores an item of writeID that is not known to be
// unreadable. It does not read the disk, so it cannot justify the erasure of another copy.
func (r *Replica) HasItem(writeID sharing.WriteID) bool {
	return r.Storage.HasIntact(TableItems, store.ID(writeID))
}

// isItemStored is [Replica.HasItem], but is also true for an unreadable item.
func (r *Replica) isItemStored(writeID sharing.WriteID) bool {
	return r.Storage.Has(TableItems, store.ID(writeID))
}

// VerifyItem reads the item of writeID into buffer, and reports whether it matches its writer's digest.
func (r *Replica) VerifyItem(key placement.KeyID, writeID sharing.WriteID, buffer []byte) bool {
	item, isPresent := r.ReadItem(key, writeID, buffer)
	if !isPresent {
		return false
	}
	defer clear(item.Data)
	return item.MatchesDigest()
}

// isTransient reports whether err is a read error that is not proved permanent.
func isTransient(err error) bool {
	return errors.Is(err, store.ErrUnreadable) && !errors.Is(err, store.ErrCorrupt)
}

// isItemCorrupt reports whether an error of loadItem proves that the item was read and is invalid.
func isItemCorrupt(err error) bool {
	return errors.Is(err, errInvalidItem) || errors.Is(err, store.ErrCorrupt) && !errors.Is(err, store.ErrUnreadable)
}

// GetItem returns the node's item of writeID. It removes a corrupt item, keeps an
// unreadable one, and requests the repair of either.
func (r *Replica) GetItem(key placement.KeyID, writeID sharing.WriteID) (*register.Item, bool) {
	return r.ReadItem(key, writeID, nil)
}

// ReadItem is [Replica.GetItem], but the item's data is in buffer if that is large enough.
func (r *Replica) ReadItem(key placement.KeyID, writeID sharing.WriteID, buffer []byte) (*register.Item, bool) {
	item := new(register.Item)
	if r.readItem(key, writeID, store.ReadOptions{Buffer: buffer}, item) != nil {
		return nil, false
	}
	return item, item.Key == key
}

// readItem fills the zero value item, with the effects of [Replica.GetItem].
func (r *Replica) readItem(
	key placement.KeyID, writeID sharing.WriteID, options store.ReadOptions, item *register.Item,
) error {
	data, err := r.Storage.Read(TableItems, store.ID(writeID), options)
	if err == nil {
		err = r.decodeItemInto(item, writeID, data)
	}
	if isItemCorrupt(err) {
		// The next read retries after an error.
		_ = r.trackItem(key, func(state *keyState) error {
			// Repair may have replaced the item since the read.
			if _, err := r.loadItem(writeID, store.ReadOptions{}); !isItemCorrupt(err) {
				return nil
			}
			return r.deleteItem(state, writeID)
		})
	}
	if isItemCorrupt(err) || errors.Is(err, store.ErrUnreadable) {
		r.OnItemLoss(key)
	}
	return err
}

func (r *Replica) loadItem(writeID sharing.WriteID, options store.ReadOptions) (*register.Item, error) {
	data, err := r.Storage.Read(TableItems, store.ID(writeID), options)
	if err != nil {
		return nil, err
	}
	return r.decodeItem(writeID, data)
}

func (r *Replica) decodeItem(writeID sharing.WriteID, data []byte) (*register.Item, error) {
	item := new(register.Item)
	if err := r.decodeItemInto(item, writeID, data); err != nil {
		return nil, err
	}
	return item, nil
}

func (r *Replica) decodeItemInto(item *register.Item, writeID sharing.WriteID, data []byte) error {
	err := codec.Decode(data, item)
	if err == nil && !item.IsShare() {
		// The copy keeps writeID off the heap when the item is a share.
		item.Data, err = r.Pieces.OpenPiece(new(writeID)[:], item.Data)
	}
	if err != nil {
		return errors.Join(errInvalidItem, err)
	}
	return nil
}

// addItem stores item unless the node already has it.
func (r *Replica) addItem(state *keyState, item *register.Item) error {
	position := placement.GetPositions(state.key, r.Self.Group).FindPosition(r.Self.Member)
	if item.Key != state.key || position < placement.SlotsPerStripe && position != int(item.Slot) || r.belongsToOtherStripe(state, item) {
		return errMisplacedItem
	}
	if !item.MatchesDigest() {
		return errWrongDigest
	}
	existing, err := r.loadItem(item.WriteID, store.ReadOptions{})
	isNew := errors.Is(err, store.ErrNotFound)
	if err == nil {
		clear(existing.Data)
		if existing.ItemHeader != item.ItemHeader {
			return errSecondSlot
		}
		if existing.Digests != item.Digests {
			// An acknowledgement would let the sender erase the only genuine copy.
			return errWrongDigest
		}
		return nil
	}
	if isTransient(err) && !state.record.Committed.State.HasWrite(item.WriteID) {
		return err // The stored item may be intact, and may have another slot.
	}
	if err = r.putItem(item); err == nil {
		if isNew {
			r.summarizeItemChange(state, item.WriteID)
		}
		r.classifyItem(state, undecidedItem{header: item.ItemHeader, storedAt: r.GetTime(), mapVersion: r.Map.Get().Version})
	}
	return err
}

func (r *Replica) putItem(item *register.Item) (err error) {
	scratch := acquireScratch()
	defer releaseScratch(scratch)
	stored := &scratch.item
	if *stored = *item; !item.IsShare() {
		if stored.Data, err = r.Pieces.SealPiece(item.WriteID[:], item.Data); err != nil {
			return err
		}
	}
	codec.UseEncoding(stored, func(data []byte) { err = r.Storage.Put(TableItems, store.ID(item.WriteID), data) })
	if err == nil {
		r.invalidateRead(item.Key)
	}
	return err
}

// belongsToOtherStripe reports whether this group has another stripe of item's write:
// by the committed state if that has the write, and otherwise by the cluster map.
func (r *Replica) belongsToOtherStripe(state *keyState, item *register.Item) bool {
	committed := &state.record.Committed.State
	if value := committed.FindWrite(item.WriteID); value != nil {
		return !value.Locations[item.Stripe].NamesGroup(r.Self.Group) && value.Locations.NamesGroup(r.Self.Group)
	}
	for value := range committed.AllWrites() {
		if value.Locations[item.Stripe].NamesGroup(r.Self.Group) {
			return false // The item may belong to a refresh of a stripe that has yet to move.
		}
	}
	stripe, isPrimary := r.Map.FindStripe(state.key, r.Self.Group)
	return isPrimary && stripe != int(item.Stripe)
}

// AwaitsItem reports whether, by the committed state, sender holds the stripe of header
// for this group, and this node may receive its slot. The birth must be that of an applied command:
// once the write is superseded, this node would confirm a later one as the time of a fence.
func (r *Replica) AwaitsItem(header *register.ItemHeader, sender placement.GroupID) bool {
	record, err := r.GetRecord(header.Key)
	value := record.Committed.State.FindWrite(header.WriteID)
	if err != nil || value == nil {
		return false
	}
	location := &value.Locations[header.Stripe]
	_, isReceiver := location.PrimarySpares.FindReceiver(header.Key, r.Self.Group, header.Slot, func(node placement.NodeID) bool { return node == r.Self })
	return isReceiver && header.Birth <= record.Committed.State.GetHighestBirth() &&
		location.PrimaryGroup == r.Self.Group && location.IsHandedOff && location.HandoffGroup == sender
}

// classifyItem retires item if it is obsolete, and tracks it if it is undecided.
func (r *Replica) classifyItem(state *keyState, item undecidedItem) {
	switch state.record.Committed.State.ClassifyItem(&item.header, r.Self.Group, r.Map.GetSite(r.Self.Group)) {
	case register.ItemUndecided:
		state.undecided = append(state.undecided, item)
	case register.ItemObsolete:
		if value := state.record.Committed.State.FindWrite(item.header.WriteID); value != nil {
			r.addDeparture(state.key, value.WriteID, value.Version)
		} else {
			r.retirePredecessor(state, item.header.WriteID, 0, false)
		}
	case register.ItemCurrent:
	}
}

// trackItem calls change with the locked state of key, and keeps that state in
// memory if it has undecided items.
func (r *Replica) trackItem(key placement.KeyID, change func(*keyState) error) error {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	state, err := r.loadKey(keys, key)
	if err != nil {
		return err
	}
	if err = change(state); len(state.undecided) > 0 {
		r.activateKey(keys, state)
	}
	return err
}

// AddRebuiltItem stores an item that repair computed. It never changes which
// version is current: an item of a superseded write is retired like any other.
func (r *Replica) AddRebuiltItem(item *register.Item) error {
	return r.AddRebuiltItemWithPath(item, "")
}

// AddRebuiltItemWithPath is [Replica.AddRebuiltItem], but first saves a non-empty path if the node has
// no record of the key. Without a path, the node can neither fence nor commit an undecided write.
func (r *Replica) AddRebuiltItemWithPath(item *register.Item, path string) error {
	if path != "" && r.Map.HashPath(path) != item.Key {
		return errWrongPath
	}
	return r.trackItem(item.Key, func(state *keyState) error {
		if record := state.record; record.Path == "" && path != "" {
			record.Path = path
			if err := r.saveRecord(&r.ranges[state.key.GetRange()], state, &record); err != nil {
				return err
			}
		}
		return r.addItem(state, item)
	})
}

// RemoveItem erases a spare's copy of an item that its home holds.
func (r *Replica) RemoveItem(key placement.KeyID, writeID sharing.WriteID) error {
	if isForeign, err := r.isItemOfOtherKey(key, writeID); err != nil || isForeign {
		return cmp.Or(err, errMisplacedItem)
	}
	return r.trackItem(key, func(state *keyState) error { return r.deleteItem(state, writeID) })
}

// deleteItem removes an item that may be current. The caller has locked state.
func (r *Replica) deleteItem(state *keyState, writeID sharing.WriteID) error {
	if !r.isItemStored(writeID) {
		return nil
	}
	err := r.Storage.Delete(TableItems, store.ID(writeID))
	if err == nil {
		r.invalidateRead(state.key)
		r.summarizeItemChange(state, writeID)
	}
	return err
}

// isItemOfOtherKey guards each erasure. A writer chooses the write IDs in the
// states of its own paths, so such a state can name the write of another path.
// It fails after a transient read error.
func (r *Replica) isItemOfOtherKey(key placement.KeyID, writeID sharing.WriteID) (bool, error) {
	scratch := acquireScratch()
	defer releaseScratch(scratch)
	data, err := r.Storage.Read(TableItems, store.ID(writeID), store.ReadOptions{Buffer: scratch.buffer[:]})
	defer clear(data)
	if isTransient(err) {
		return false, err
	}
	return err == nil && codec.Decode(data, &scratch.item) == nil && scratch.item.Key != key, nil
}
