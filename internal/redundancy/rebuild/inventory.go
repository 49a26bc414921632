package rebuild

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// maxDescribeCount bounds the writes of a description.
const maxDescribeCount = 1024

// listVersions returns an entry of the latest version of key, and of each replaced one that has items.
func (s *Service) listVersions(key placement.KeyID) ([]Entry, error) {
	record, err := s.Replica.GetRecord(key)
	state := &record.Committed.State
	entries := []Entry{newEntry(key, &record, &state.Value)}
	for value := range state.AllWrites() {
		if value.Version != state.Version {
			entries = append(entries, newEntry(key, &record, value))
		}
	}
	return entries, err
}

func newEntry(key placement.KeyID, record *register.Record, value *register.Value) Entry {
	entry := Entry{Key: key, Ballot: record.Committed.Ballot, Value: *value}
	entry.Value.CustomMetadata = ""
	return entry
}

func (s *Service) listEntries(request *ListRequest) (codec.Message, error) {
	inventory := &Inventory{Incarnation: s.self.Incarnation, LifeID: s.lifeID}
	var err error
	inventory.Next, err = keyscan.VisitPage(s.Replica, request.Span, func(key placement.KeyID) (keyscan.Cost, error) {
		// A write that is decided between these two reads shows in the record.
		isUndecided := s.Replica.HasUndecidedItem(key, time.Duration(request.MinUndecidedMicroseconds)*time.Microsecond)
		entries, err := s.listVersions(key)
		entries[0].IsUndecided = isUndecided
		cost := keyscan.Cost{ReadCount: 1}
		position := placement.GetPositions(key, s.self.Node.Group).FindPosition(s.self.Node.Member)
		for _, entry := range entries {
			// A home stores no slot but its own, so only a spare reads its item.
			if hasItem := s.Replica.HasItem(entry.Value.WriteID); hasItem && position < placement.SlotsPerStripe {
				entry.Slots = entry.Slots.Add(sharing.Slot(position))
			} else if hasItem {
				_, entry.Slots, _ = s.summarizeItem(sharing.WriteName{Key: key, WriteID: entry.Value.WriteID})
				cost.ReadCount++
			}
			codec.UseEncoding(&entry, func(encoding []byte) { cost.ByteCount += len(encoding) })
			inventory.Entries = append(inventory.Entries, entry)
		}
		return cost, err
	})
	return inventory, err
}

// summarizeItem returns a nil summary if the item is absent or differs from its digest.
func (s *Service) summarizeItem(name sharing.WriteName) (stripe uint8, slots sharing.SlotSet, summary *ItemSummary) {
	item, isPresent := s.Replica.GetItem(name.Key, name.WriteID)
	if !isPresent {
		return 0, 0, nil
	}
	defer clear(item.Data)
	if !item.MatchesDigest() {
		return 0, 0, nil
	}
	return item.Stripe, slots.Add(item.Slot), &ItemSummary{Birth: item.Birth, Size: uint32(len(item.Data)), Digests: item.Digests}
}

func (s *Service) describeWrites(request *DescribeRequest) (codec.Message, error) {
	if len(request.Writes) > maxDescribeCount {
		return nil, fmt.Errorf("request names %d writes, expected at most %d", len(request.Writes), maxDescribeCount)
	}
	inventory := &Inventory{Incarnation: s.self.Incarnation, LifeID: s.lifeID}
	for _, name := range request.Writes {
		if name.WriteID == (sharing.WriteID{}) {
			entries, err := s.listVersions(name.Key)
			if err != nil {
				return nil, err
			}
			inventory.Entries = append(inventory.Entries, entries...)
			continue
		}
		// The item precedes the record: if a newer write erased it, the record shows that write.
		stripe, slots, summary := s.summarizeItem(name)
		record, err := s.Replica.GetRecord(name.Key)
		if err != nil {
			return nil, err
		}
		state := &record.Committed.State
		entry := newEntry(name.Key, &record, cmp.Or(state.FindWrite(name.WriteID), &state.Value))
		// A description has no stripe index, so it omits an item that the value assigns elsewhere.
		if !entry.Value.IsCurrent(name.WriteID) || entry.Value.Locations[stripe].NamesGroup(s.self.Node.Group) {
			entry.Slots, entry.Item = slots, summary
		}
		if entry.SpareSlots = new(s.GetSpareSlots(name)); entry.Value.Version != state.Version {
			entry.Path = record.Path
		}
		inventory.Entries = append(inventory.Entries, entry)
	}
	return inventory, nil
}
