package recovery

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

func (d *Disk) readRecord(key placement.KeyID) (*register.Record, error) {
	data, err := d.store.Get(replica.TableRecords, store.ID(key))
	if err != nil {
		return nil, err
	}
	record := new(register.Record)
	return record, codec.Decode(data, record)
}

// readItem returns the disk's item of writeID. The caller must zero its Data.
func (d *Disk) readItem(writeID sharing.WriteID) (item *register.Item, isPresent bool) {
	data, err := d.store.Get(replica.TableItems, store.ID(writeID))
	if err != nil {
		return nil, false
	}
	item = new(register.Item)
	if codec.Decode(data, item) != nil || item.WriteID != writeID {
		clear(data)
		return nil, false
	}
	return item, true
}

// listKeys returns the keys in bucket that have a record on some disk, ascending.
func (s *DiskSet) listKeys(bucket int) []placement.KeyID {
	var keys []placement.KeyID
	for _, disk := range s.usable {
		for _, id := range disk.store.ListIDs(replica.TableRecords, uint16(bucket)) {
			keys = append(keys, placement.KeyID(id))
		}
	}
	slices.SortFunc(keys, func(a, b placement.KeyID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keys)
}

// mergedRecord is the union of the disks' records of one key.
type mergedRecord struct {
	register.Record
	key placement.KeyID
	// unreadable holds the directories whose record of key is damaged.
	unreadable []string
}

func (s *DiskSet) mergeRecords(key placement.KeyID) *mergedRecord {
	merged := &mergedRecord{key: key}
	for _, disk := range s.usable {
		if record, err := disk.readRecord(key); err == nil {
			merged.Path = record.Path
			merged.Merge(record)
		} else if !errors.Is(err, store.ErrNotFound) {
			merged.unreadable = append(merged.unreadable, disk.Directory)
		}
	}
	return merged
}

// findKey returns the key of path. It scans the records if the cluster map is
// absent, or belongs to another cluster.
func (s *DiskSet) findKey(ctx context.Context, path string) (placement.KeyID, error) {
	if s.clusterMap != nil {
		key := s.clusterMap.HashPath(path)
		if record := s.mergeRecords(key); record.Path == path || len(record.unreadable) > 0 {
			return key, nil
		}
	}
	for bucket := range replica.BucketCount {
		if err := ctx.Err(); err != nil {
			return placement.KeyID{}, err
		}
		for _, key := range s.listKeys(bucket) {
			if s.mergeRecords(key).Path == path {
				return key, nil
			}
		}
	}
	return placement.KeyID{}, ErrNoRecord
}

// undecidedWrites holds, by key, one item header of each write that is undecided
// on a disk that stores an item of it.
type undecidedWrites map[placement.KeyID][]register.ItemHeader

// scanItems reads every item, because items are indexed by write ID only. A spare
// or a handoff group can hold the shares of an acknowledged write without a
// record of it.
func (s *DiskSet) scanItems(ctx context.Context, isSelected func(placement.KeyID) bool) (undecidedWrites, error) {
	var mutex sync.Mutex
	writes := undecidedWrites{}
	err := runInParallel(ctx, replica.BucketCount, func(prefix int) error {
		for _, disk := range s.usable {
			for _, id := range disk.store.ListIDs(replica.TableItems, uint16(prefix)) {
				item, isPresent := disk.readItem(sharing.WriteID(id))
				if !isPresent {
					continue
				}
				clear(item.Data)
				if !isSelected(item.Key) {
					continue
				}
				if record, err := disk.readRecord(item.Key); err == nil && !isUndecided(&record.Committed.State, &item.ItemHeader) {
					continue
				}
				mutex.Lock()
				if !slices.ContainsFunc(writes[item.Key], func(header register.ItemHeader) bool { return header.WriteID == item.WriteID }) {
					writes[item.Key] = append(writes[item.Key], item.ItemHeader)
				}
				mutex.Unlock()
			}
		}
		return nil
	})
	return writes, err
}

func isUndecided(state *register.State, header *register.ItemHeader) bool {
	return !state.HasWrite(header.WriteID) && state.ClassifyItem(header, 0, 0) == register.ItemUndecided
}

// runInParallel calls task for each index below count, until one call fails or ctx ends.
func runInParallel(ctx context.Context, count int, task func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	workerCount := 2 * runtime.GOMAXPROCS(0) // Tasks also wait for disks.
	for worker := range workerCount {
		group.Go(func() (err error) {
			for index := worker; index < count && err == nil; index += workerCount {
				if err = groupContext.Err(); err == nil {
					err = task(index)
				}
			}
			return err
		})
	}
	return group.Wait()
}
