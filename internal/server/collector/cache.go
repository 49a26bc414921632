package collector

import (
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/audit"
)

const (
	// retentionClaimTimeout is the silence after which a sender may be dead, so that its copy can be the only one.
	retentionClaimTimeout = 10 * time.Second
	// consumptionMemory is how long a sender can learn that a pruned copy was consumed. It later sends it again.
	consumptionMemory = 10 * time.Minute
)

var errStaleGeneration = errors.New("the collector may have discarded earlier segments; send them first")

// cacheEntry describes one copy.
type cacheEntry struct {
	// retainedAt is the time of the last request that promised to keep the sender's file.
	retainedAt time.Time
	// isPinned is true once any request has lacked that promise.
	isPinned bool
	// consumedSize is the number of bytes that the durable state had consumed at listedAt.
	consumedSize int64
	listedAt     time.Time
}

// copyCache tracks which copies the collector may discard.
//
// Invariant: a reply confirms a copy finally only if the copy is pinned or consumed, and only the unconsumed
// bytes of unpinned copies are discarded. A discard therefore equals a deferral of the same frames.
type copyCache struct {
	// discardMutex is held by each upload for reading, and by a discard for writing. It guards generation.
	discardMutex sync.RWMutex
	generation   string

	mutex sync.Mutex
	// entries is indexed by file. A copy without one is not discarded.
	entries map[string]cacheEntry
}

func newCopyCache() *copyCache {
	return &copyCache{generation: rand.Text(), entries: map[string]cacheEntry{}}
}

func (c *copyCache) getEntry(file string) cacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[file]
}

// runUpload calls store, which returns the size of the copy file. It returns that size, and the generation if the
// copy may still be discarded. expectedGeneration may be empty. A nil c confirms every copy finally.
func (c *copyCache) runUpload(
	file string, isRetained bool, expectedGeneration string, store func() (int64, error),
) (size int64, generation string, err error) {
	if c == nil {
		size, err = store()
		return size, "", err
	}
	c.discardMutex.RLock()
	defer c.discardMutex.RUnlock()
	c.mutex.Lock()
	entry := c.entries[file]
	entry.retainedAt, entry.isPinned = time.Now(), entry.isPinned || !isRetained
	c.entries[file] = entry
	c.mutex.Unlock()
	// The audit would take a segment without the end of its predecessor as a hole in the log.
	if expectedGeneration != "" && expectedGeneration != c.generation {
		return 0, "", errStaleGeneration
	}
	if size, err = store(); !entry.isPinned && !c.isConsumed(file, size) {
		generation = c.generation
	}
	return size, generation, err
}

// isConsumed reports whether the durable state has consumed the first size bytes of file.
func (c *copyCache) isConsumed(file string, size int64) bool {
	return c != nil && size > 0 && size <= c.getEntry(file).consumedSize
}

func (c *copyCache) isDiscardable(file string) bool {
	if c == nil {
		return false
	}
	entry := c.getEntry(file)
	// A consumed segment can arrive again after the state has dropped its chain.
	return !entry.isPinned && entry.consumedSize != audit.WholeSegment && time.Since(entry.retainedAt) < retentionClaimTimeout
}

// recordReadSizes is [audit.Continuous.AfterSave].
func (c *copyCache) recordReadSizes(readSizes map[string]int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for file, size := range readSizes {
		entry := c.entries[file]
		entry.consumedSize, entry.listedAt = max(entry.consumedSize, size), now
		c.entries[file] = entry
	}
	maps.DeleteFunc(c.entries, func(file string, entry cacheEntry) bool {
		if now.Sub(entry.listedAt) < consumptionMemory || now.Sub(entry.retainedAt) < consumptionMemory {
			return false
		}
		_, err := os.Lstat(file)
		return errors.Is(err, os.ErrNotExist)
	})
}
