package repair

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	// maxWindowKeyCount bounds the keys that a cursor holds to about 8 MiB. It covers all
	// that one member of a full group owns.
	maxWindowKeyCount = 400_000
	// regionShift selects the bits of a [store.Position] that name a region of 1 MiB.
	regionShift = 20
)

// keyCursor returns the keys of a scan in the disk order of their records. All members
// append a write at about the same time, so the items of a batch are then close together on
// each helper's disk, and the owners need the same pages at about the same time.
// It is safe for concurrent use.
type keyCursor struct {
	bucketCount int
	gate        *background.Gate
	// hasRecords, if set, spares the buckets of an empty range their listing.
	hasRecords    func(placement.RangeIndex) bool
	listKeys      func(replica.Bucket) []placement.KeyID
	locateRecords func(table store.Table, ids []store.ID, positions []store.Position)
	// start, if set, is the position at which the cursor begins, and to which it wraps around.
	start *cursorPosition
	// startFraction, of 1<<16, is the part of each other window that comes last. It differs between
	// epochs, because short absences of 3 members would otherwise bind all spares of the first keys.
	startFraction uint16

	// listingMutex guards the fields up to progressMutex, and is held during a listing.
	listingMutex sync.Mutex
	// windowBucket is the first bucket of the window, and nextOffset the number of buckets listed so far.
	windowBucket, nextOffset int
	regions                  []keyRegion

	progressMutex sync.Mutex
	// listedBucketCount buckets have listedCount keys, of which takenCount are returned.
	listedBucketCount, listedCount, takenCount int
	// position is that of the next key, or nil after the last.
	position *cursorPosition
}

// keyRegion holds the keys of a window whose records are in one region of the disk, in the order of their listing.
type keyRegion struct {
	id   store.Position
	keys []placement.KeyID
}

// cursorPosition is the position of a key in the order of a [keyCursor], whichever other keys it lists.
type cursorPosition struct {
	// windowBucket is the first bucket of the key's window, and bucketOffset the key's distance from that.
	windowBucket, bucketOffset int
	region                     store.Position
}

// listFirstWindow does the listing that would otherwise block the first calls of takeKeys.
func (c *keyCursor) listFirstWindow() { c.takeKeys(0) }

// takeKeys returns limit keys, or fewer at the end of the scan.
func (c *keyCursor) takeKeys(limit int) []placement.KeyID {
	c.listingMutex.Lock()
	defer c.listingMutex.Unlock()
	keys := make([]placement.KeyID, 0, limit)
	for {
		for len(c.regions) == 0 && c.nextOffset < c.bucketCount {
			c.listWindow()
		}
		if len(keys) == limit || len(c.regions) == 0 {
			break
		}
		region := &c.regions[0]
		count := min(len(region.keys), limit-len(keys))
		if keys, region.keys = append(keys, region.keys[:count]...), region.keys[count:]; len(region.keys) == 0 {
			*region, c.regions = keyRegion{}, c.regions[1:]
		}
	}
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	if c.takenCount, c.position = c.takenCount+len(keys), nil; len(c.regions) > 0 {
		c.position = &cursorPosition{c.windowBucket, c.getBucketOffset(c.regions[0].keys[0]), c.regions[0].id}
	}
	return keys
}

// getPosition returns the position of the next key, or nil if none remains.
func (c *keyCursor) getPosition() *cursorPosition {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	return c.position
}

func (c *keyCursor) getBucketOffset(key placement.KeyID) int {
	return (int(replica.GetBucket(key)) - c.windowBucket + c.bucketCount) % c.bucketCount
}

// listWindow fills regions from the next buckets.
func (c *keyCursor) listWindow() {
	regions, keyCount, firstBucket, isFirst := map[store.Position][]placement.KeyID{}, 0, 0, c.nextOffset == 0
	if c.start != nil {
		firstBucket = c.start.windowBucket
	}
	var ids []store.ID
	var positions []store.Position
	c.windowBucket = (firstBucket + c.nextOffset) % c.bucketCount
	for ; c.nextOffset < c.bucketCount && keyCount < maxWindowKeyCount; c.nextOffset += replica.BucketsPerRange {
		rangeIndex := placement.RangeIndex((firstBucket + c.nextOffset) % c.bucketCount / replica.BucketsPerRange)
		if c.hasRecords != nil && !c.hasRecords(rangeIndex) {
			continue
		}
		c.gate.RunEach(replica.BucketsPerRange, func(index int) {
			keys := c.listKeys(replica.Bucket((firstBucket + c.nextOffset + index) % c.bucketCount))
			if len(keys) == 0 {
				return
			}
			ids, positions = ids[:0], slices.Grow(positions[:0], len(keys))[:len(keys)]
			for _, key := range keys {
				ids = append(ids, store.ID(key))
			}
			c.locateRecords(replica.TableRecords, ids, positions)
			for index, key := range keys {
				region := positions[index] >> regionShift
				regions[region] = append(regions[region], key)
			}
			keyCount += len(keys)
		})
	}
	for _, id := range slices.Sorted(maps.Keys(regions)) {
		c.regions = append(c.regions, keyRegion{id, regions[id]})
	}
	startIndex := len(c.regions) * int(c.startFraction) >> 16
	if isFirst && c.start != nil {
		startIndex = c.splitRegions(c.start)
	}
	c.regions = slices.Concat(c.regions[startIndex:], c.regions[:startIndex])
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	c.listedBucketCount, c.listedCount = c.nextOffset, c.listedCount+keyCount
}

// splitRegions returns the index of the first region whose keys do not precede position. It splits the
// region of position if that is necessary.
func (c *keyCursor) splitRegions(position *cursorPosition) int {
	index, isFound := slices.BinarySearchFunc(c.regions, position.region, func(region keyRegion, id store.Position) int {
		return cmp.Compare(region.id, id)
	})
	if !isFound {
		return index
	}
	keys := c.regions[index].keys
	count := slices.IndexFunc(keys, func(key placement.KeyID) bool {
		return c.getBucketOffset(key) >= position.bucketOffset
	})
	if count == 0 {
		return index
	}
	if count > 0 {
		c.regions[index].keys = keys[:count]
		c.regions = slices.Insert(c.regions, index+1, keyRegion{position.region, keys[count:]})
	}
	return index + 1
}

// extrapolateCount scales count, which covers the returned keys, to the keys that remain.
func (c *keyCursor) extrapolateCount(count int) int {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	if c.takenCount == 0 {
		return 0
	}
	return count * (c.listedCount*c.bucketCount/c.listedBucketCount - c.takenCount) / c.takenCount
}
