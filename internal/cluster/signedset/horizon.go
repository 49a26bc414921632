package signedset

import "encoding/binary"

// HorizonIndex selects the horizon that drops an entry after its expiry. No horizon is ever lowered, because a
// token would outlast its dropped revocation. If fast clocks have set one too high, new entries take the next index.
type HorizonIndex uint32

func (i HorizonIndex) getKey() Key {
	key := Key{Kind: kindHorizon}
	binary.BigEndian.PutUint32(key.Subject[:], uint32(i))
	return key
}

// CreateHorizon returns the content that drops, from every copy, the entries of index that expire by
// unixMilliseconds. A revocation thus lasts as long as its token, whatever the clock of a node or a gateway shows.
func CreateHorizon(index HorizonIndex, unixMilliseconds uint64) Content {
	return Content{Key: index.getKey(), Version: unixMilliseconds}
}

// SelectHorizonIndex returns the first index under which the set keeps an entry that expires at unixMilliseconds.
func (s *Set) SelectHorizonIndex(unixMilliseconds uint64) (index HorizonIndex) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for s.isDroppedLocked(unixMilliseconds, index) {
		index++
	}
	return index
}

// PlanHorizons returns the horizons that drop all entries that expire by unixMilliseconds, if the set has any.
func (s *Set) PlanHorizons(unixMilliseconds uint64) (horizons []Content) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isPlanned := map[HorizonIndex]bool{}
	for _, held := range s.entriesByID {
		expiry, index := held.ExpiryUnixMilliseconds, held.HorizonIndex
		if expiry != 0 && expiry <= unixMilliseconds && !isPlanned[index] {
			isPlanned[index], horizons = true, append(horizons, CreateHorizon(index, unixMilliseconds))
		}
	}
	return horizons
}

func (s *Set) isDroppedLocked(expiryUnixMilliseconds uint64, index HorizonIndex) bool {
	if expiryUnixMilliseconds == 0 {
		return false
	}
	horizon := s.getEntryLocked(index.getKey())
	return horizon != nil && expiryUnixMilliseconds <= horizon.Version
}

func (s *Set) dropEntriesLocked() {
	s.dropCount++
	for _, held := range s.entriesByID {
		if s.isDroppedLocked(held.ExpiryUnixMilliseconds, held.HorizonIndex) {
			s.removeEntryLocked(held.Key)
		}
	}
}
