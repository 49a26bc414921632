package repair

import (
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// minListingDelay is the time before a listed key is listed again. It doubles up to maxListingShift
	// times, so that secrets whose refresh fails do not hold up the others.
	minListingDelay = 4 * time.Second
	maxListingShift = 8
)

// MarginCounts counts the stripes whose spare margin a refresh would raise. Index 0 has those
// with a negative margin, and index 1+m those with margin m.
type MarginCounts [1 + placement.SpareCount]int

func getMarginLevel(margin int) int { return 1 + max(margin, -1) }

// marginIndex holds keys by the levels of their stripes' spare margins. The zero value is empty. It is safe
// for concurrent use.
type marginIndex struct {
	mutex  sync.Mutex
	levels [len(MarginCounts{})]map[placement.KeyID]marginEntry
	counts MarginCounts
}

type marginEntry struct {
	// listableAt is in seconds since the start of the node.
	listableAt   uint32
	listingCount uint8
	// stripeCount counts the key's stripes of this level. They are listed one at a time, so that their refreshes
	// do not contend, and in turn, so that one that fails holds up no other.
	stripeCount, nextStripeIndex uint8
}

// marginListing selects one of the stripes that key has at some level.
type marginListing struct {
	key         placement.KeyID
	stripeIndex int
}

func (m *marginIndex) removeAllKeys() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.levels[:])
	m.counts = MarginCounts{}
}

// setCounts records how many stripes key has at each level.
func (m *marginIndex) setCounts(key placement.KeyID, counts MarginCounts) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for level, entries := range m.levels {
		entry := entries[key]
		m.counts[level] += counts[level] - int(entry.stripeCount)
		if counts[level] < int(entry.stripeCount) {
			entry = marginEntry{} // A refresh has succeeded, so the next needs no delay.
		}
		switch entry.stripeCount = uint8(counts[level]); {
		case entry.stripeCount == 0:
			if delete(entries, key); len(entries) == 0 {
				m.levels[level] = nil // A map does not shrink.
			}
		case entries == nil:
			m.levels[level] = map[placement.KeyID]marginEntry{key: entry}
		default:
			entries[key] = entry
		}
	}
}

func (m *marginIndex) getCounts() MarginCounts {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counts
}

// takeListings returns a listing for up to limit keys of level whose listing delay has passed at uptime.
func (m *marginIndex) takeListings(level, limit int, uptime time.Duration) (listings []marginListing) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, entry := range m.levels[level] {
		if len(listings) == limit {
			break
		}
		if entry.listableAt <= uint32(uptime/time.Second) {
			listings = append(listings, marginListing{key, int(entry.nextStripeIndex)})
			entry.listableAt = uint32((uptime + minListingDelay<<entry.listingCount) / time.Second)
			entry.listingCount = min(entry.listingCount+1, maxListingShift)
			entry.nextStripeIndex = (entry.nextStripeIndex + 1) % entry.stripeCount
			m.levels[level][key] = entry
		}
	}
	return listings
}
