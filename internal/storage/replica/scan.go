package replica

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// itemsPerSum bounds the items for which one that is not current makes the scan read a record.
const itemsPerSum = 16

// itemSums saves the scan a random read of a record for each item. [Open] adds a hash of each item that a
// committed value names, and the scan subtracts those that it finds. Where a sum is then 0, each item
// was current at the start, so the commit that ends it retires it.
type itemSums struct {
	// seed is secret, because a writer chooses its write IDs, and could make their hashes cancel.
	seed maphash.Seed
	sums []atomic.Uint64
}

func newItemSums(itemCount int) *itemSums {
	return &itemSums{seed: maphash.MakeSeed(), sums: make([]atomic.Uint64, itemCount/itemsPerSum+1)}
}

func (s *itemSums) cloneSums() *itemSums {
	clone := &itemSums{seed: s.seed, sums: make([]atomic.Uint64, len(s.sums))}
	for index := range s.sums {
		clone.sums[index].Store(s.sums[index].Load())
	}
	return clone
}

func (s *itemSums) getSum(writeID sharing.WriteID) *atomic.Uint64 {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(writeID[:]), uint64(len(s.sums)))
	return &s.sums[index]
}

func (s *itemSums) hashItem(key placement.KeyID, writeID sharing.WriteID, stripeIndex uint8) uint64 {
	return maphash.Comparable(s.seed, register.ItemHeader{Key: key, WriteID: writeID, Stripe: stripeIndex})
}

func (s *itemSums) addItem(key placement.KeyID, writeID sharing.WriteID, stripeIndex uint8) {
	s.getSum(writeID).Add(s.hashItem(key, writeID, stripeIndex))
}

func (s *itemSums) subtractItem(item *register.ItemHeader) {
	s.getSum(item.WriteID).Add(-s.hashItem(item.Key, item.WriteID, item.Stripe))
}

func (s *itemSums) isUnexplained(id store.ID) bool { return s.getSum(sharing.WriteID(id)).Load() != 0 }

// ScanItems classifies the stored items. It finds what was undecided or retired before a restart, and
// removes corrupt items, whose number it returns. Calls must not be concurrent.
func (r *Replica) ScanItems(ctx context.Context) (int, error) {
	var removedCount atomic.Int64
	// An attempt that fails leaves no sums, so the next classifies all items.
	err := r.classifyStoredItems(ctx, r.initialItems.Swap(nil), func(id store.ID) {
		if r.Storage.Delete(TableItems, id) == nil {
			removedCount.Add(1)
		}
	})
	r.hasScannedItems.Store(err == nil)
	return int(removedCount.Load()), err
}

// ResumeErasures classifies the stored items of a node that has not caught up, so that a restart delays no erasure.
// It may run concurrently with [Replica.ScanItems], which it does not replace.
//
// Invariant: it erases only what the earlier life would have erased without its restart. So it keeps each item that
// it cannot decode, and does nothing on a disk with known damage, from which an operator may need to recover.
func (r *Replica) ResumeErasures(ctx context.Context) error {
	sums := r.initialItems.Load()
	if sums == nil || !r.IsComplete() {
		return nil
	}
	return r.classifyStoredItems(ctx, sums, func(store.ID) {})
}

// classifyStoredItems classifies each item that initialSums, which may be nil, does not show as current.
func (r *Replica) classifyStoredItems(ctx context.Context, initialSums *itemSums, onCorruptItem func(store.ID)) error {
	visitItems := func(isSelected func(store.ID) bool, visit func(*register.Item)) error {
		// Half of the processors remain for requests.
		options := store.VisitOptions{
			WorkerCount:  min(runtime.GOMAXPROCS(0)/2, maxOpenWorkerCount),
			IsBackground: true, SkipsUnreadable: true, IsSelected: isSelected,
		}
		return r.Storage.VisitValues(ctx, TableItems, options, func(id store.ID, data []byte, err error) error {
			scratch := acquireScratch()
			defer releaseScratch(scratch)
			defer clear(data)
			if err == nil {
				err = r.decodeItemInto(&scratch.item, sharing.WriteID(id), data)
			}
			if clear(scratch.item.Data); err == nil {
				visit(&scratch.item)
			} else {
				onCorruptItem(id)
			}
			return nil
		})
	}
	if initialSums == nil {
		return visitItems(nil, r.classifyScannedItem)
	}
	sums := initialSums.cloneSums()
	if err := visitItems(nil, func(item *register.Item) { sums.subtractItem(&item.ItemHeader) }); err != nil {
		return err
	}
	return visitItems(sums.isUnexplained, r.classifyScannedItem)
}

// RescanItem classifies an item that has become readable, which [Replica.ScanItems] may have skipped.
func (r *Replica) RescanItem(writeID sharing.WriteID) {
	if item, err := r.loadItem(writeID, store.ReadOptions{}); err == nil {
		clear(item.Data)
		r.classifyScannedItem(item)
	}
}

func (r *Replica) classifyScannedItem(item *register.Item) {
	// A record that cannot be read has already stopped the replica.
	_ = r.trackItem(item.Key, func(state *keyState) error {
		if slices.ContainsFunc(state.undecided, func(known undecidedItem) bool {
			return known.isFromEarlierLife && known.header.WriteID == item.WriteID
		}) {
			return nil
		}
		r.classifyItem(state, undecidedItem{header: item.ItemHeader, storedAt: r.GetTime(), isFromEarlierLife: true})
		return nil
	})
}
