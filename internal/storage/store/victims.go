package store

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Compaction starts when garbage exceeds garbageAllowance, limited to the range
	// from minGarbagePercent to maxGarbagePercent of the live bytes. A small store
	// therefore saves processor time, and a large one disk space.
	garbageAllowance  = 512 << 20
	minGarbagePercent = 17
	maxGarbagePercent = 30
	// A small store may have more, up to the least of smallGarbageAllowance, smallGarbagePercent of the
	// live bytes and 1/smallGarbageDivisor of the file system.
	smallGarbageAllowance = 64 << 20
	smallGarbagePercent   = 200
	smallGarbageDivisor   = 64
	// urgentMarginPercent is the further garbage at which compaction stops yielding to other writes.
	urgentMarginPercent = 2

	// maxSmallSegmentCount bounds the small segments that restarts and compaction leave.
	maxSmallSegmentCount = 16

	// A segment that holds both classes of values makes a visit of one class read the
	// other. maxMixedSegments bounds the size of those with a garbage ratio above
	// minMixedGarbageRatio, in units of minSegmentSize.
	maxMixedSegments     = 128
	minMixedGarbageRatio = 0.125
)

// victim is a segment that compaction may remove.
type victim struct {
	*segment
	// copiedBytes is an upper bound on the disk use of the records that need a copy.
	copiedBytes  int64
	garbageRatio float64
	// horizon is [Store.findTombstoneHorizon] without this segment.
	horizon segmentNumber
}

// The caller of each function below holds mutex.

// hasExcessGarbage reports whether the bytes of obsolete values and tombstones, without
// postponedBytes, exceed their limit by marginPercent of the live bytes plus one small segment.
func (s *Store) hasExcessGarbage(marginPercent int64) bool {
	liveBytes := s.statistics.LiveBytes
	limit := s.getGarbageLimit() + liveBytes*marginPercent/100 + s.options.minSegmentSize
	return s.usedBytes-liveBytes-s.postponedBytes > limit
}

func (s *Store) getGarbageLimit() int64 {
	liveBytes := s.statistics.LiveBytes
	if s.isInReserve.Load() {
		return liveBytes * reserveGarbagePercent / 100
	}
	return max(
		min(max(garbageAllowance, liveBytes*minGarbagePercent/100), liveBytes*maxGarbagePercent/100),
		min(s.smallGarbageLimit, liveBytes*smallGarbagePercent/100),
	)
}

// findTombstoneHorizon returns the number of the oldest segment, other than
// excluded, that may hold an obsolete value. A tombstone whose deletionSegment is
// at most that number hides nothing that a replay could resurrect: the values in
// its deletionSegment precede the original tombstone in the same file.
func (s *Store) findTombstoneHorizon(excluded *segment) segmentNumber {
	horizon := segmentNumber(math.MaxUint32)
	for _, candidate := range s.segments {
		if candidate != excluded && candidate.hasObsoleteValues {
			horizon = min(horizon, candidate.number)
		}
	}
	return horizon
}

// chooseVictims returns the segments to compact now, or else the time at which to
// examine a postponed one, if any. Only the first may be unsealed.
func (s *Store) chooseVictims(now time.Time) (victims []victim, retryTime time.Time) {
	var (
		horizon                                     = s.findTombstoneHorizon(nil)
		candidates                                  = make([]victim, 0, len(s.segments))
		oldest, earliest, mixed, sparsest, smallest victim
		retainedBytes, mixedBytes, smallCount       int64
		postponedBytes                              int64
		isHorizonPostponed                          bool
	)
	for _, current := range s.segments {
		candidate := victim{segment: current, copiedBytes: current.liveBytes}
		if current.maxDeletionSegment > horizon {
			candidate.copiedBytes += current.tombstoneBytes
			retainedBytes += current.tombstoneBytes
		}
		if s.isPostponed(current, now) {
			retryTime = now.Add(readRetryInterval)
			postponedBytes += current.usedBytes - candidate.copiedBytes
			isHorizonPostponed = isHorizonPostponed || current.number == horizon
			continue
		}
		if candidate.copiedBytes == 0 && current.isSealed {
			candidate.horizon = horizon
			return []victim{candidate}, time.Time{} // needs no space, so it works on a full disk
		}
		candidate.garbageRatio = 1 - float64(candidate.copiedBytes)/float64(current.usedBytes)
		candidates = append(candidates, candidate)
		// The active segment is usually the sparsest, but sealing it early frees little for several new files.
		isPremature := current == s.activeSegment && current.usedBytes-candidate.copiedBytes < s.getGarbageLimit()/2
		if candidate.garbageRatio > sparsest.garbageRatio && !isPremature {
			sparsest = candidate
		}
		if current.number == horizon {
			oldest = candidate
		}
		if current.needsRewrite && (earliest.segment == nil || current.number < earliest.number) {
			earliest = candidate
		}
		if s.isSmall(current) {
			if smallCount++; smallest.segment == nil || current.size < smallest.size {
				smallest = candidate
			}
		}
		if current.isSealed && candidate.garbageRatio > minMixedGarbageRatio && s.isMixed(current) {
			if mixedBytes += current.size; mixed.segment == nil || current.number > mixed.number {
				mixed = candidate // The newest is most likely to be in the page cache.
			}
		}
	}
	if s.postponedBytes = postponedBytes; isHorizonPostponed {
		s.postponedBytes += retainedBytes
	}
	hasExcess := s.hasExcessGarbage(0)
	var first victim
	switch {
	case earliest.segment != nil && !s.hasExcessGarbage(urgentMarginPercent):
		first = earliest
	case hasExcess && oldest.segment != nil && retainedBytes > (s.usedBytes-s.statistics.LiveBytes)/2:
		first = oldest // makes the retained tombstones removable
	case hasExcess:
		first = sparsest
	case mixedBytes > maxMixedSegments*s.options.minSegmentSize:
		first = mixed
	case smallCount > maxSmallSegmentCount && !s.isInReserve.Load():
		first = smallest
	}
	if first.segment == nil {
		return nil, retryTime
	}
	return s.addMergeableSegments(first, candidates, smallCount > maxSmallSegmentCount), time.Time{}
}

// isPostponed reports whether compaction must keep candidate, because some of its bytes were unreadable.
func (s *Store) isPostponed(candidate *segment, now time.Time) bool {
	if !candidate.retryTime.IsZero() && !now.Before(candidate.retryTime) {
		if candidate.retryTime = (time.Time{}); s.hasSuspect(candidate) {
			candidate.retryTime = now.Add(readRetryInterval)
		}
	}
	return !candidate.retryTime.IsZero()
}

// addMergeableSegments returns first and the short segments that share its outputs, which
// would otherwise shrink with each compaction.
func (s *Store) addMergeableSegments(first victim, candidates []victim, mergesSmallSegments bool) []victim {
	targetSize := s.getTargetSegmentSize()
	candidates = slices.DeleteFunc(candidates, func(candidate victim) bool {
		isShortAndSparse := candidate.isSealed && candidate.size < targetSize/2 && candidate.garbageRatio > first.garbageRatio*3/4
		return candidate.segment == first.segment || !isShortAndSparse && (!mergesSmallSegments || !s.isSmall(candidate.segment))
	})
	slices.SortFunc(candidates, func(a, b victim) int { return cmp.Compare(a.size, b.size) })
	// The minimum limit admits more small segments than there are outputs.
	victims, remainingBytes := []victim{first}, min(max(targetSize, 4*s.options.minSegmentSize), maxSegmentSize)-first.copiedBytes
	if s.isInReserve.Load() {
		remainingBytes = targetSize - first.copiedBytes // The outputs must fit into the reserve.
	}
	for _, candidate := range candidates {
		if remainingBytes -= candidate.copiedBytes; remainingBytes < 0 {
			break
		}
		victims = append(victims, candidate)
	}
	for index := range victims {
		// The removals are not ordered, so each victim's horizon includes the others.
		victims[index].horizon = s.findTombstoneHorizon(victims[index].segment)
	}
	return victims
}

func (s *Store) isSmall(candidate *segment) bool {
	return candidate.isSealed && candidate.size < s.options.minSegmentSize/2
}

// isMixed reports whether candidate has current values of both classes.
func (s *Store) isMixed(candidate *segment) bool {
	var hasClass [classCount]bool
	for table, count := range candidate.liveCounts {
		if count > 0 {
			hasClass[s.getClass(&recordHeader{table: Table(table)})] = true
		}
	}
	return hasClass[classSmall] && hasClass[classBulk]
}
