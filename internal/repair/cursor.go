package repair

import (
	"maps"
	"slices"
	"sync"

	"sharevault/internal/background"
	"sharevault/internal/placement"
	"sharevault/internal/replica"
	"sharevault/internal/store"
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
	bucketCount   int
	gate          *background.Gate
	listKeys      func(replica.Bucket) []placement.KeyID
	locateRecords func(table store.Table, ids []store.ID, positions []store.Position)
	// startFraction, of 1<<16, is the part of each window that comes last. It differs between
	// epochs, because short absences of 3 members would otherwise bind all spares of the first keys.
	startFraction uint16

	// listingMutex guards the fields up to progressMutex, and is held during a listing.
	listingMutex sync.Mutex
	nextBucket   int
	regions      [][]placement.KeyID

	progressMutex sync.Mutex
	// listedBucketCount buckets have listedCount keys, of which takenCount are returned.
	listedBucketCount, listedCount, takenCount int
}

// takeKeys returns limit keys, or fewer at the end of the scan.
func (c *keyCursor) takeKeys(limit int) []placement.KeyID {
	c.listingMutex.Lock()
	defer c.listingMutex.Unlock()
	keys := make([]placement.KeyID, 0, limit)
	for len(keys) < limit && (len(c.regions) > 0 || c.nextBucket < c.bucketCount) {
		if len(c.regions) == 0 {
			c.listWindow()
			continue
		}
		count := min(len(c.regions[0]), limit-len(keys))
		if keys, c.regions[0] = append(keys, c.regions[0][:count]...), c.regions[0][count:]; len(c.regions[0]) == 0 {
			c.regions[0], c.regions = nil, c.regions[1:]
		}
	}
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	c.takenCount += len(keys)
	return keys
}

// listWindow fills regions from the next buckets.
func (c *keyCursor) listWindow() {
	regions, keyCount := map[store.Position][]placement.KeyID{}, 0
	var ids []store.ID
	var positions []store.Position
	for ; c.nextBucket < c.bucketCount && keyCount < maxWindowKeyCount; c.nextBucket += replica.BucketsPerRange {
		c.gate.RunEach(replica.BucketsPerRange, func(index int) {
			keys := c.listKeys(replica.Bucket(c.nextBucket + index))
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
	order := slices.Sorted(maps.Keys(regions))
	for index := range order {
		c.regions = append(c.regions, regions[order[(index+len(order)*int(c.startFraction)>>16)%len(order)]])
	}
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	c.listedBucketCount, c.listedCount = c.nextBucket, c.listedCount+keyCount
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
